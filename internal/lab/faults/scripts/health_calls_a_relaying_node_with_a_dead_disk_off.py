"""HE3, HE4 (docs/town.md, Watch the network): a name that is up tells its warnings, and a silent one is off, cut off or mistyped.

1. The office may ask for health. Two homes of the cape are on, and the second is reached only through the first.
2. The first one's data disk dies, and it restarts, as after a blackout. It links and relays, and its own status has a warning.
3. The office sweeps.

Right: the home is not called silent, and its warning is reported.
FAULT_CONTROL=1 leaves the disk sound.
"""
import json
import os
import time

from handrig import befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from names7_rig import CONTROL, Host, authority, boot, need, town, warnings

mast, hub, office, home = nodes = town("office", "cape-1")
far = Host("cape-2")
befriend(home, far)
boot(*nodes, far)
hub.cli("announce", authority("allow", "office", "--health"))
time.sleep(2)
home.kill()
if not CONTROL:  # a file system whose server is gone, so that every call fails
    fuse = os.open("/dev/fuse", os.O_RDWR)
    os.set_inheritable(fuse, True)
    need(os.system(f"mount -i -t fuse -o fd={fuse},rootmode=40000,user_id=0,group_id=0 dead {home.dir / 'data'}") == 0, "the mount")
    os.close(fuse)
home.start()
need(until(60, lambda: home.links() and all(home.links().values())), "its links are up")
time.sleep(40)
(tmp() / "names").write_text("cape-1\ncape-2\n")
out = office.attempt("health", "--names", tmp() / "names", "--json")[1]
states = {n["name"]: n["state"] for n in json.JSONDecoder().raw_decode(out[out.index("{"):])[0]["nodes"]}
own = f"its links are {home.links()} and its warnings {warnings(home)}"
if not CONTROL:
    sh("umount", "-l", home.dir / "data")
verdict(states["cape-1"] != "silent", f"the sweep says {states}; at cape-1 {own}")

"""K3, A8, P12, D17: what was confirmed lasts as long as one disk that holds it.

A home has sent 150 texts of 2 kB from its page, and is covered. It loses its disk, and catches up over a link of 128, and then 32 kbit/s.
Once it says that it has caught up, its friend restarts with its data disk not yet mounted. 20 s later that is mounted, and the friend restarted.
FAULT_CASE=full: instead, another program fills the home's disk for 20 s.
FAULT_CASE=card: instead, the home's owner removes the friend's card, and adds it again 3 s later.

Right: the page shows all 150 again. FAULT_CONTROL=1 only restarts the friend.
"""
import time

from handrig import private_namespaces, sh, tmp, until, verdict

private_namespaces()
from couriers_rig import off
from disks_rig import ext4, fill, tmpfs
from history_rig import api, shown, town, write
from plain_rig import CASE, CONTROL, lose_disk, mail, said, up, within

home, hub, clinic, wire = town()
tmpfs(home, 32) if CASE == "full" else ext4(hub, 64)
up(home, hub, clinic)
texts = write(home, clinic, 150, 2000)
wire.set(kbit_s=128)
lose_disk(home)
home.start()
within(200, lambda: mail(home).get("caught_up"), "the home catches up")
wire.set(kbit_s=32)
if CONTROL:
    off(hub)
    hub.start()
elif CASE == "full":
    fill(home.dir / "data")
    time.sleep(20)
    (home.dir / "data/other-program.log").unlink()
elif CASE == "card":
    home.cli("friend", "remove", "hub")
    time.sleep(3)
    home.add(hub, f"127.0.0.1:{wire.sockets[0].getsockname()[1]}")
else:
    off(hub)
    sh("umount", hub.dir / "data")
    hub.start()
    time.sleep(20)
    off(hub)
    sh("mount", "-o", "loop", tmp() / "hub.img", hub.dir / "data")
    hub.start()
wire.set(kbit_s=5000)
within(60, lambda: mail(home).get("caught_up") and api(home, "PUT", "/v1/conversations")[0] == 200, "the home opens")
right = until(60, lambda: shown(home)[0] == texts) is not None
verdict(right, f"the page has {len(shown(home)[0] or [])} of 150; covered: {mail(home).get('covered')}; the log says {[l[20:] for l in said(home, 'caught up') + said(home, 'no longer')[:1]]}")

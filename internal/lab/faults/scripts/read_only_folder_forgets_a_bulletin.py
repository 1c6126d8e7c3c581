"""BU6 and L15: "A node keeps a bulletin through a power cut."

A home has data/ on a sound stick, and its system disk has turned read-only. A bulletin comes. The home restarts while its friend is out of reach.

Right: it still shows the bulletin (notices are kept on both disks), or had warned that a write fails. FAULT_CONTROL=1 leaves the folder writable.
"""
import time

from handrig import befriend, private_namespaces, sh, until, verdict

private_namespaces()
from moves_rig import mount, new_disk
from operator_rig import CONTROL, Host, authority, boot, need

home, office = Host("home"), Host("office")
befriend(home, office)
sh("mount", "--bind", home.dir, home.dir)
mount(home, new_disk(home, copy=False))
boot(home, office)
office.cli("announce", authority("allow", "office", "--bulletins"))
time.sleep(7)
if not CONTROL:
    sh("mount", "-o", "remount,bind,ro", home.dir)
office.cli("bulletin", "leave the shore")
has = lambda: "leave the shore" in home.attempt("bulletins")[1]
need(until(20, has), "the bulletin comes")
time.sleep(11)
warnings = home.status()["warnings"]
office.kill()
home.kill()
home.start()
kept = until(15, has) is not None
home.kill()
sh("umount", "-R", home.dir)
verdict(kept or bool(warnings), f"warnings before the restart: {warnings}; the bulletin is shown after it: {kept}")

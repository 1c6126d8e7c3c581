"""N5 and K12: `announce` "at any other node" shuts the thief out; a node whose data disk hangs goes on relaying, and keeps notices in its folder too.

The writes of a hub's data disk hang (fsfreeze). Its owner announces the revocation of a stolen node there. Then a home writes to that name.

Right: the thief does not get the letter. FAULT_CONTROL=1 leaves the disk sound.
"""
import atexit
import subprocess
import time

from handrig import VOLTMESH, befriend, private_namespaces, sh, until, verdict

private_namespaces()
from moves_rig import mount, new_disk
from operator_rig import CONTROL, Host, authority, boot

hub, home, stolen = Host("hub"), Host("home"), Host("stolen")
befriend(hub, home)
befriend(home, stolen)
mount(hub, new_disk(hub, copy=False))
boot(hub, home, stolen)
if not CONTROL:
    sh("fsfreeze", "-f", hub.dir / "data")
    atexit.register(sh, "fsfreeze", "-u", hub.dir / "data")
command = subprocess.Popen([VOLTMESH, "announce", authority("revoke", "stolen"), "--dir", hub.dir], stderr=subprocess.DEVNULL)
until(35, lambda: command.poll() is not None)
time.sleep(2)
home.send(stolen, b"the patients' list")
until(10, stolen.unread)
verdict(not stolen.unread(), f"announce's exit status: {command.poll()}; the thief reads {stolen.unread()}")

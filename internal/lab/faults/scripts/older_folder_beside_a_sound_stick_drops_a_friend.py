"""docs/recovery.md, Replace a ruined node (friends that you made after the backup "come back with the catch-up", and `forward_failing` "names each
forward that is missing"), and docs/known-issues.md ("Unless you are sure that a copy is the latest, run `echo > restored` in it before you start it").

1. A router keeps its folder on flash, and has a stick at data/, as docs/install.md advises. OpenWrt's own backup is made: the folder without data/.
2. The home makes a second friend, and adds a forward to the nurse's pager.
3. The router is reset, and that backup is put back. The package's service notices the copy and runs `echo folder > restored`. The stick is as it was.
4. Later the first friend is off, and the second writes to the home.

Right: the second friend is a friend again and its letter arrives, and the status names the missing forward.
FAULT_CONTROL=1 also empties the stick in step 3, so the node has LESS to go on.
"""
import os
import shutil
import time

from handrig import Node, befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from keep7_rig import covered, warnings, whole
from strain_rig import CONTROL, ext4, need, offer, stop, up, wipe

home, first, second = Node("home"), Node("first"), Node("second")
befriend(home, first)
befriend(first, second)
ext4(home, 64)
up(home, first, second)
covered(home)
sh("tar", "-cf", tmp() / "backup.tar", "--exclude=./data", "-C", home.dir, ".")

befriend(home, second)
with (home.dir / "voltmesh.toml").open("a") as settings:
    settings.write('\n[[forward]]\nname = "pager"\nwebhook = "http://127.0.0.1:23999/hook"\n')
home.process.send_signal(1)
need(until(30, lambda: home.links().get("second")), "the new link is up")
time.sleep(5)
covered(home)

stop(home)
for entry in home.dir.iterdir():
    if entry.name != "data":
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
sh("tar", "-xf", tmp() / "backup.tar", "-C", home.dir)
(home.dir / "restored").write_text("folder\n")
if CONTROL:
    wipe(home)
home.start()
need(whole(home), "the node is whole")
until(15, lambda: home.links().get("second"))
friends, warned = home.links(), warnings(home)
stop(first)
letter = offer(second, "home", b"need insulin")
until(35, lambda: second.state(letter) == "delivered")
if os.environ.get("FAULT_LOG"):
    print(home.log.read_text())
verdict("second" in friends and "forward_failing" in warned, f"friends: {friends}; warnings: {warned}; the second friend's letter is {second.state(letter)}")

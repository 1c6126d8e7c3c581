"""docs/page.md: after a lost or old disk, "erased conversations stay erased". Promise 8: an old disk gives no wrong answer.

A shelter's data/ is copied. Its owner then erases a conversation, and the node is `covered`. Later the copy is put back, on a disk with 2 MiB to spare,
which is less than the conversations' file of 4 MiB. The node catches up and takes mail. The owner then frees 30 MiB.

Right: the page does not show the erased text 30 s after that. FAULT_CONTROL=1 leaves the room free all along.
FAULT_CASE=descriptors has room, but no free descriptor for the 8 s in which the catch-up ends.
"""
import os
import time

from handrig import befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from disks_rig import ext4, wipe
from operator_rig import CONTROL, Host, boot, deliver, need, settle
from people_rig import api, body_of, book, read_on_the_page

SECRET: bytes = b"where she is hiding"
DESCRIPTORS: bool = os.environ.get("FAULT_CASE") == "descriptors"


def shown() -> bool:
    return SECRET in map(body_of, book(shelter)[0])


shelter, home, clinic = Host("shelter"), Host("home"), Host("clinic")
befriend(shelter, home)
befriend(home, clinic)
data = ext4(shelter, 96, "-m", "0", "-I", "256")
boot(shelter, home, clinic)
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")
deliver(clinic, shelter, [os.urandom(60000) for _ in range(50)])
deliver(home, shelter, [SECRET])
need(until(20, shown), "the page has the letter")
read_on_the_page(shelter)
need(api(shelter, "POST", "/v1/inbox/ack-read", b"")[0] == 200, "the inbox is emptied")
shelter.stop()
sh("cp", "-a", data, tmp() / "copy")
boot(shelter)
need(api(shelter, "DELETE", "/v1/conversations/home")[0] == 200 and not shown(), "the conversation is erased")
need(until(40, lambda: shelter.status()["mail"]["covered"]), "covered")

wipe(shelter)
home.stop()  # only so that the fault is in place before the catch-up ends
sh("cp", "-a", f"{tmp()}/copy/.", data)
shelter.start()
need(until(20, shelter.status), "the node runs")
time.sleep(2)
if DESCRIPTORS and not CONTROL:
    sh("prlimit", "-p", shelter.process.pid, f"--nofile={len(os.listdir(f'/proc/{shelter.process.pid}/fd'))}:")
elif not CONTROL:
    free = os.statvfs(data)
    sh("fallocate", "-l", free.f_bavail * free.f_frsize - (2 << 20), data / "other-file")
home.start()
time.sleep(8)
sh("prlimit", "-p", shelter.process.pid, "--nofile=1024:")
settle(shelter, home)
deliver(clinic, shelter, [b"new"])
early, warnings = shown(), [w["code"] for w in shelter.status()["warnings"]]
(data / "other-file").unlink(missing_ok=True)
gone = until(30, lambda: not shown())
verdict(gone is not None, f"the erased text is shown after the catch-up: {early}, with the warnings {warnings}; 30 s after the fault has passed: {gone is None}")

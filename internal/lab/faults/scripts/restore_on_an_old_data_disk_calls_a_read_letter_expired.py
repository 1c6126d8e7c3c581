"""Promise 3: a letter that was read is never `expired`.

1. A clinic has a disk of its own at data/, as docs/town.md advises. Its power supply dies, and its backup is restored on a spare.
2. The spare catches up from the only friend, `old`, and exchanges mail. `old` goes off, and the clinic adds the friend `new`.
3. An office writes to the clinic, which reads and acknowledges the letter. The office loses power before the receipt comes.
4. A flood ruins the spare, and switches `new` off. `old` is back. The first machine has been mended, and the owner runs `voltmesh restore` on it.
   That succeeds. (FAULT_CASE=sign runs `echo > restored` instead, which docs/known-issues.md gives for a copy that may not be the latest.
   FAULT_CASE=service leaves the sign that OpenWrt's service does, so that only the friend shows the disk to be old.)
5. The office returns, after the letter's deadline.

Right: the letter may be unconfirmed, unknown or delivered. FAULT_CONTROL=1 has data/ on the same disk as the folder.
"""
import os
import time

from handrig import Wire, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need
from strain_rig import CASE, ext4

clinic, old, new, hub, office = nodes = [Host(n) for n in ("clinic", "old", "new", "hub", "office")]
for a, b in ((clinic, old), (old, hub), (new, hub)):
    befriend(a, b)
Wire(office, hub, delay=0.3)
if not CONTROL:
    ext4(clinic, 64)
boot(*nodes)
deliver(clinic, hub, [b"first"])
backup = clinic.backup()
clinic.kill()
first_machine, clinic.dir = clinic.dir, tmp() / "spare"
clinic.cli("restore", backup)
boot(clinic)
deliver(clinic, hub, [b"all well"])
old.stop()
befriend(clinic, new)
need(until(30, lambda: clinic.links().get("new")), "the new link")
time.sleep(10)
letter = office.offer(clinic, b"give 10 units", "25s")["id"]
need(clinic.call("/v1/inbox?wait=22s")[1]["messages"] != [], "the letter arrives")
office.kill()
need(len(clinic.inbox()) == 1 and clinic.ack() == 200, "it is acknowledged")
need(until(30, lambda: clinic.status()["mail"]["covered"]), "a friend has copies of all")
time.sleep(3)
clinic.ruin(), new.kill(), old.start()
clinic.dir = first_machine
if CASE:
    (clinic.dir / "restored").write_text({"sign": "\n", "service": "folder\n"}[CASE])
else:
    clinic.cli("restore", backup)
clinic.start()
time.sleep(25)
office.start()
until(30, lambda: office.state(letter) in ("failed expired", "failed unknown", "delivered"))
if os.environ.get("FAULT_LOG"):
    print(*clinic.said("caught up", "catching up"), sep="\n")
verdict(office.state(letter) != "failed expired", f"the letter that was read is {office.state(letter)}")

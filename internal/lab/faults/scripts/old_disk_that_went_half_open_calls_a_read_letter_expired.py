"""Promises 2 and 3: a letter that was read is never `expired`, and does not come again. (What 783dd13e leaves.)

1. A clinic has the friends `old` and `other`. Its machine fails while `other` is off. The backup is restored on a spare, which gives `other` up.
2. The spare exchanges mail, which `old` holds. `old` goes off, and the clinic adds the friend `new`.
3. An office writes to the clinic, which reads and acknowledges the letter. The office loses power before the receipt comes.
4. A flood ruins the spare and switches `new` off. The first machine is mended, and starts with its old disk copied to a new one.
   (FAULT_CASE=service: with the stick as it was, and the sign of OpenWrt's service. FAULT_CASE=folder: with the whole folder copied.)
5. `other` is on, so the clinic is half open, and writes to the hub. `old`, which has heard from the spare, comes on 17 s after the start.
   Then the office returns, after the letter's deadline.

Right: the letter may be unconfirmed, unknown or delivered. FAULT_CONTROL=1 has `old` on from the start of step 5.
"""
import shutil
import time

from handrig import Wire, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need
from strain_rig import CASE, ext4
from warn7_rig import covered, whole

clinic, old, other, new, hub, office = nodes = [Host(n) for n in ("clinic", "old", "other", "new", "hub", "office")]
for a, b in ((clinic, old), (old, hub), (new, hub), (clinic, other), (other, hub)):
    befriend(a, b)
Wire(office, hub, delay=0.3)
if CASE == "service":
    ext4(clinic, 64)
boot(*nodes)
deliver(clinic, hub, [b"first"])
backup = clinic.backup()
covered(clinic)
clinic.stop(), other.stop()
first_machine, clinic.dir = clinic.dir, tmp() / "spare"
clinic.cli("restore", backup)
clinic.start()
need(until(30, lambda: clinic.call("/v1/friends/other/give-up", b"")[0] == 200), "the friend is given up")
whole(clinic)
deliver(clinic, hub, [b"all well"])
old.stop()
befriend(clinic, new)
need(until(30, lambda: clinic.links().get("new")), "the new link")
time.sleep(10)
letter = office.offer(clinic, b"give 10 units", "20s")["id"]
need(clinic.call("/v1/inbox?wait=18s")[1]["messages"] != [], "the letter arrives")
office.kill()
need(len(clinic.inbox()) == 1 and clinic.ack() == 200, "it is acknowledged")
time.sleep(3)
clinic.ruin(), new.kill(), other.start()
clinic.dir = first_machine
if CASE == "service":
    (clinic.dir / "restored").write_text("folder\n")
elif CASE == "folder":
    clinic.dir = shutil.copytree(first_machine, tmp() / "moved")
else:
    shutil.copytree(shutil.move(clinic.dir / "data", tmp() / "old-disk"), clinic.dir / "data")
if CONTROL:
    old.start()
clinic.start()
time.sleep(14)
clinic.offer(hub, b"we are back")  # the hub has had mail from the spare
time.sleep(3)
if not CONTROL:
    old.start()
whole(clinic)
time.sleep(5)
office.start()
until(25, lambda: office.state(letter) in ("failed expired", "failed unknown", "delivered"))
print(*clinic.said("caught up"), sep="\n")
verdict(office.state(letter) != "failed expired" and not clinic.unread(), f"the letter that was read is {office.state(letter)}, and the inbox has {clinic.unread()}")

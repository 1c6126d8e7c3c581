"""Promise 3: a letter that was read is never `expired`.

1. A clinic's friends `old` and `other` go off, and the clinic is stopped and its folder copied. It then adds the friend `new`.
2. An office writes to the clinic, which reads and acknowledges the letter. The office loses power before the receipt comes.
3. A flood ruins the machine and switches `new` off. The copy is started on a spare. `other` is back, so the clinic is half open.
4. The owner stops it in order, moves data/ to a new disk, and starts it. `old` returns, and then the office, after the letter's deadline.

Right: unconfirmed, unknown or delivered, as no friend has stayed on. FAULT_CONTROL=1 restarts it without moving data/.
"""
import shutil
import time

from handrig import Wire, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need
from warn7_rig import covered, opened, whole

clinic, old, other, new, hub, office = nodes = [Host(n) for n in ("clinic", "old", "other", "new", "hub", "office")]
for a, b in ((clinic, old), (old, hub), (new, hub), (clinic, other), (other, hub)):
    befriend(a, b)
Wire(office, hub, delay=0.3)
boot(*nodes)
deliver(clinic, hub, [b"first"])
covered(clinic)
clinic.stop(), other.stop(), old.stop()
copy = shutil.copytree(clinic.dir, tmp() / "copy")
clinic.start(), whole(clinic)
befriend(clinic, new)
need(until(30, lambda: clinic.links().get("new")), "the new link")
time.sleep(10)
letter = office.offer(clinic, b"give 10 units", "20s")["id"]
need(clinic.call("/v1/inbox?wait=18s")[1]["messages"] != [], "the letter arrives")
office.kill()
need(len(clinic.inbox()) == 1 and clinic.ack() == 200, "it is acknowledged")
time.sleep(3)
clinic.ruin(), new.kill(), other.start()
clinic.dir = copy
clinic.start(), opened(clinic)
time.sleep(3)
clinic.stop()
if not CONTROL:
    shutil.copytree(shutil.move(clinic.dir / "data", tmp() / "old-disk"), clinic.dir / "data")
clinic.start(), old.start(), whole(clinic)
time.sleep(5)
office.start()
until(25, lambda: office.state(letter) in ("failed expired", "failed unknown", "delivered"))
print(*clinic.said("caught up"), sep="\n")
verdict(office.state(letter) != "failed expired" and not clinic.unread(), f"the letter that was read is {office.state(letter)}, and the inbox has {clinic.unread()}")

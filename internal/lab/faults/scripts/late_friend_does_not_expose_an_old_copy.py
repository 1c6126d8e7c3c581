"""Promise 3: a letter that was read is never `expired`. It takes no spare, no give-up, and no mail while half open.

1. A clinic has the friends `old` and `other`. `other` goes off, and the clinic's folder is copied.
2. The clinic runs on, and `old` holds its new mail. `old` goes off, and the clinic adds the friend `new`.
3. An office writes to the clinic, which reads and acknowledges the letter. The office loses power before the receipt comes.
4. A flood ruins the machine and switches `new` off. The copy is started. `other` is on, and `old` comes on 15 s later.
5. The office returns, after the letter's deadline.

Right: unconfirmed, unknown or delivered, as `old` shows that the node has run since the copy. FAULT_CONTROL=1 has `old` on from the start of step 4.
"""
import shutil
import time

from handrig import Wire, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need
from warn7_rig import covered, whole

clinic, old, other, new, hub, office = nodes = [Host(n) for n in ("clinic", "old", "other", "new", "hub", "office")]
for a, b in ((clinic, old), (old, hub), (new, hub), (clinic, other), (other, hub)):
    befriend(a, b)
Wire(office, hub, delay=0.3)
boot(*nodes)
deliver(clinic, hub, [b"first"])
covered(clinic)
clinic.stop(), other.stop()
copy = shutil.copytree(clinic.dir, tmp() / "copy")
clinic.start(), whole(clinic)
deliver(clinic, hub, [b"all well"])
covered(clinic)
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
clinic.dir = copy
if CONTROL:
    old.start()
clinic.start()
time.sleep(15)
if not CONTROL:
    old.start()
whole(clinic)
time.sleep(5)
office.start()
until(25, lambda: office.state(letter) in ("failed expired", "failed unknown", "delivered"))
print(*clinic.said("caught up"), sep="\n")
verdict(office.state(letter) != "failed expired" and not clinic.unread(), f"the letter that was read is {office.state(letter)}, and the inbox has {clinic.unread()}")

"""Promise 3: a letter that was read is never `expired`.

1. A clinic's only friend `old` goes off, and the clinic is stopped and its folder copied. It then adds the friend `new`.
2. An office writes to the clinic, which reads and acknowledges the letter. The office loses power before the receipt comes.
3. A flood ruins the clinic's machine, and switches `new` off. `old` is back, and the owner puts the copy back.
4. The office returns, after the letter's deadline.

Right: the letter may be unconfirmed, unknown or delivered.
FAULT_CONTROL=1 has `old` go off only once the clinic has started again, so it knows that the copy is old.
"""
import shutil
import time

from handrig import Wire, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need

clinic, old, new, hub, office = nodes = [Host(n) for n in ("clinic", "old", "new", "hub", "office")]
for a, b in ((clinic, old), (old, hub), (new, hub)):
    befriend(a, b)
Wire(office, hub, delay=0.3)
boot(*nodes)
if not CONTROL:
    old.stop()
clinic.stop()
shutil.copytree(clinic.dir, tmp() / "copy")
clinic.start()
if CONTROL:
    need(until(30, clinic.is_open), "the clinic opens")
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
shutil.copytree(tmp() / "copy", clinic.dir)
clinic.start()
time.sleep(25)
office.start()
until(30, lambda: office.state(letter) in ("failed expired", "failed unknown", "delivered"))
verdict(office.state(letter) != "failed expired", f"the letter that was read is {office.state(letter)}")

"""Promise 8, and docs/promises.md, Former friends: a restored node "waits if every friend that has its latest copies is a former friend".

1. A clinic has a disk of its own at data/. It accepts a letter for a home that is off, and takes three letters. Its power supply dies.
2. Its backup is restored on a spare. The clinic adds the friend `new`, and removes `old`.
3. It cancels the letter, which "never left this node", and acknowledges the three.
4. A flood ruins the spare, and switches `new` off. The first machine has been mended, and the owner runs `voltmesh restore` on it, which succeeds.
   `old` still has the clinic's card, and the home is back.

Right: the node waits, so the cancelled letter does not arrive and the three do not come again. FAULT_CONTROL=1 has data/ on the same disk as the folder.
"""
import time

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need
from strain_rig import ext4

clinic, old, new, home, office = nodes = [Host(n) for n in ("clinic", "old", "new", "home", "office")]
for a, b in ((clinic, old), (old, new), (new, office), (office, home), (old, office)):
    befriend(a, b)
if not CONTROL:
    ext4(clinic, 64)
boot(*nodes)
backup = clinic.backup()
home.stop()
letter = clinic.offer(home, b"give 10 units", "1h")["id"]
deliver(office, clinic, [b"read %d" % i for i in range(3)])
time.sleep(2)
clinic.kill()
first_machine, clinic.dir = clinic.dir, tmp() / "spare"
clinic.cli("restore", backup)
boot(clinic)
befriend(clinic, new)
need(until(30, lambda: clinic.links().get("new")), "the new link")
time.sleep(4)
clinic.cli("friend", "remove", "old")
time.sleep(4)
said = clinic.attempt("cancel", letter)[1]
need(len(clinic.inbox()) == 3 and clinic.ack() == 200, "the acknowledgement")
need(until(30, lambda: clinic.status()["mail"]["covered"]), "a friend has copies of all")
time.sleep(3)
clinic.ruin(), new.kill(), home.start()
clinic.dir = first_machine
clinic.cli("restore", backup)
clinic.start()
time.sleep(35)
print("the cancel said:", said)
verdict(not home.unread() and not clinic.unread(), f"the clinic is {'whole' if clinic.is_open() else 'waiting'}, and its inbox has {clinic.unread()}; the home has {home.unread()}")

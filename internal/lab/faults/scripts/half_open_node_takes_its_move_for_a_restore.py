"""Promise 8, and "A message is `unknown` only in these cases": one lost disk, with both friends intact, and no backup or old copy.

1. A clinic's mail disk dies while its friend `away` is cut off (frozen, here). An office writes to the clinic by courier.
2. The clinic is started with an empty data/, as the manual says, and is half open.
3. The new disk comes. The owner stops the node in order, moves data/ to it, and starts it. (FAULT_CASE=folder moves the whole folder.)
4. `away` is back. No friend has restarted.

Right: the letter is delivered. FAULT_CONTROL=1 restarts the clinic in step 3 without moving anything.
"""
import shutil
import signal
import time

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver
from warn7_rig import CASE, covered, offer, opened, whole

clinic, near, away, office = nodes = [Host(n) for n in ("clinic", "near", "away", "office")]
for a, b in ((clinic, near), (clinic, away), (office, near), (office, away), (near, away)):
    befriend(a, b)
boot(*nodes)
deliver(office, clinic, [b"first"]), deliver(clinic, office, [b"thanks"])
covered(clinic, office)
away.process.send_signal(signal.SIGSTOP)
clinic.lose_disk()
letter = offer(office, "clinic", b"we need a nurse", "deadline=10m&couriers=true")
time.sleep(20)
clinic.start(), opened(clinic)
time.sleep(3)
clinic.stop()
if CONTROL:
    pass
elif CASE == "folder":
    clinic.dir = shutil.copytree(clinic.dir, tmp() / "moved")
else:
    shutil.copytree(shutil.move(clinic.dir / "data", tmp() / "old-disk"), clinic.dir / "data")
clinic.start(), opened(clinic)
away.process.send_signal(signal.SIGCONT)
whole(clinic)
until(40, lambda: office.state(letter) != "pending")
print(*clinic.said("caught up"), sep="\n")
verdict(office.state(letter) == "delivered", f"the letter is {office.state(letter)}, and the inbox has {clinic.unread()}")

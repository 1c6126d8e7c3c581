"""Promises, "A message is `unknown` only in these cases"; CHANGELOG: "Keep a friend on meanwhile".

1. A clinic has the friends `near` and `away`. `away` is off. The clinic is stopped in order, and an office writes to it by courier.
2. Its whole folder is moved, with `near` on throughout. It starts, hears `near`, and is half open.
3. Some seconds later `near` restarts. Then `away` returns.

FAULT_CASE=data instead: a power cut takes the clinic and both friends. Only data/ is copied to a new disk, and the folder stays.

Right: the letter is delivered. FAULT_CONTROL=1 leaves the friends' restarts out.
"""
import shutil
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
if CASE == "data":
    clinic.kill()
    if not CONTROL:
        near.kill(), away.kill(), near.start(), away.start()
else:
    away.stop(), clinic.stop()
letter = offer(office, "clinic", b"we need a nurse", "deadline=10m&couriers=true")
time.sleep(15)
if CASE == "data":
    shutil.copytree(shutil.move(clinic.dir / "data", tmp() / "old-disk"), clinic.dir / "data")
    clinic.start()
else:
    clinic.dir = shutil.copytree(clinic.dir, tmp() / "moved")
    clinic.start(), opened(clinic)
    time.sleep(5)
    if not CONTROL:
        near.stop(), near.start()
    time.sleep(8)
    away.start()
whole(clinic)
until(40, lambda: office.state(letter) != "pending")
print(*clinic.said("caught up"), sep="\n")
verdict(office.state(letter) == "delivered", f"the letter is {office.state(letter)}, and the inbox has {clinic.unread()}")

"""PE6, A11, docs/store.md (Erasing): a removed person's mail leaves the disk, and an erasure survives a lost disk once `covered` is true.

Ana has a letter, and is removed while one of the shelter's two friends is off. Her text leaves the disk, and the shelter is covered.
It then loses its data, and catches up with both friends on.

Right: 45 s later her text is in no file of the shelter's folder. With FAULT_CONTROL=1 the friend stays on.
"""
import subprocess
import time

from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, chain, need, off, on, up, wipe
from people_rig import deliver
from plain_rig import covered

TEXT = "your test was positive"
home, shelter, far = chain("home", "shelter", "far")
befriend(home, far)
up(home, shelter, far)


def gone() -> bool:
    return not subprocess.run(["grep", "-rlF", TEXT, shelter.dir], capture_output=True).stdout


shelter.cli("person", "add", "ana")
deliver(home, "ana@shelter", [TEXT.encode()])
covered(shelter)
if not CONTROL:
    off(far)
shelter.cli("person", "remove", "ana")
need(until(40, gone), "her text leaves the disk")
time.sleep(15)
covered(shelter)
wipe(shelter)
if not CONTROL:
    on(far)
on(shelter)
time.sleep(5)
right = until(40, gone) is not None
verdict(right, f"her text is {'in no file of' if right else 'back in the clear in'} the shelter's folder")

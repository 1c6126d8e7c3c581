"""Promises MEM1 to MEM3: a start needs no more memory than running did.

1. A clinic's router has 30 MiB for the node, and GOMEMLIMIT=26MiB. It runs 9ca07a8 (FAULT_OLD5), and has handled 100,000 messages each way.
2. 2,100 photos lie in its inbox. A gauge sends readings through it, one at a time, until their dead records have it killed.
3. It is upgraded.

Right: its first start stays within its memory, it has all the photos, and it sends 3,000 more readings.
FAULT_CONTROL=1 has no readings before the upgrade.
"""
import os

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from strain_rig import CONTROL, Router, age, api, beside, mail, need, offer, read_and_ack, up

office, clinic = Node("office"), Node("clinic")
befriend(office, clinic)
router = Router(clinic, 30)
new, clinic.program[-1] = clinic.program[-1], os.environ["FAULT_OLD5"] + "/voltmesh"
up(office, clinic)
age(clinic, office)
beside(read_and_ack, office)
for _ in range(2100):
    offer(office, "clinic", os.urandom(60_000), "type=image/jpeg")
need(until(60, lambda: mail(clinic).get("unread") == 2100), "the photos arrive")


def report(most: int) -> int:
    sent = 0
    while sent < most and not router.dead():
        sent += api(clinic, "POST", "/v1/send/office", b"level 4.2")[0] == 202
    return sent


before = report(0 if CONTROL else 40_000)
need(CONTROL or router.dead(), "the old release runs out of memory")
clinic.kill()
clinic.program[-1] = new
clinic.start()
router.take()
need(until(120, lambda: router.dead() or mail(clinic).get("unread") == 2100), "the node opens or dies")
start, after = router.take(), report(3000)
verdict(not router.dead(), f"after {before} readings the upgraded node opened in {start} MiB, and sent {after} more in {router.take()} MiB")

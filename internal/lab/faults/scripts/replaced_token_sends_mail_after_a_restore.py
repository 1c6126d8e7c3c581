"""docs/recovery.md: "What you revoked after the backup stays revoked, once the node has caught up", and a node that catches up sends no mail (K1, S4).

A clinic is backed up, and its api.token is then replaced. The machine is ruined and restored. A program that still has the old token keeps offering a
letter, one call at a time.

Right: no such letter arrives. FAULT_CONTROL=1 makes the backup after the token was replaced.
"""
import time
from collections import Counter

from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from doors_rig import ask
from operator_rig import CONTROL, Host, boot, deliver, need, settle

clinic, harbor = Host("clinic"), Host("harbor")
befriend(clinic, harbor)
boot(clinic, harbor)
old, backup = (clinic.dir / "api.token").read_text().strip(), clinic.backup()
clinic.stop()
(clinic.dir / "api.token").write_text("the-second-token-of-the-clinic\n")
boot(clinic)
need(ask(clinic, "POST", "/v1/send/harbor", b"evacuate", token=old)[0] == 401, "the replaced token is refused")
time.sleep(2)
need(until(30, lambda: clinic.status()["mail"]["covered"]), "the friend has a copy of everything")
if CONTROL:
    clinic.backup()
clinic.ruin()
clinic.cli("restore", backup)
clinic.start()
answers, end = Counter[int](), time.monotonic() + 40
while not answers[401] and time.monotonic() < end:
    answers[ask(clinic, "POST", "/v1/send/harbor", b"evacuate", token=old)[0]] += 1
    time.sleep(0.1)
settle(clinic)
deliver(clinic, harbor, [b"the owner's"])
arrived = harbor.inbox().count(b"evacuate")
verdict(not arrived, f"{arrived} letters of the replaced token arrived; its answers were {dict(answers)}")

"""Acknowledged mail is freed once every reader has it. A forward that was deleted before a restore "stays revoked".

A clinic with a webhook is backed up. The forward is deleted and its reader removed. The machine is ruined and restored. Five letters come, and are acknowledged.

Right: they are freed. FAULT_CONTROL=1 makes the backup after the deletion.
"""
from handrig import private_namespaces

private_namespaces()
import time
from couriers_rig import CONTROL, chain, deliver, up
from restores_rig import Hook, backup, covered, mail, need, on, reload, restore, set_forwards, take, until, verdict

clinic, harbor = chain("clinic", "harbor")
set_forwards(clinic, {"name": "pager", "webhook": Hook().url()})
up(clinic, harbor)
need(until(30, lambda: "pager" in clinic.cli("reader", "list")), "the forward starts")
file = backup(clinic)
set_forwards(clinic)
reload(clinic)
time.sleep(1)
clinic.cli("reader", "remove", "pager")
if CONTROL:
    file = backup(clinic)
covered(clinic)
restore(clinic, file)
on(clinic)
for n in range(5):
    deliver(harbor, clinic, b"patient %d" % n)
need(len(take(clinic)) == 5, "they are read")
time.sleep(10)
print(clinic.cli("reader", "list"))
verdict(not mail(clinic)["unread"], f"{mail(clinic)['unread']} of 5 acknowledged letters are still in the inbox")

"""docs/recovery.md: after a restore, "A forward that you deleted or changed sends nothing".

A clinic with a webhook is backed up. The forward is deleted. The machine is ruined and restored, catches up, and its status says that the
forward sends nothing. Then the office sends a bulletin.

Right: the deleted server gets nothing. FAULT_CONTROL=1 makes the backup after the deletion.
"""
from handrig import private_namespaces

private_namespaces()
import json
from couriers_rig import CONTROL, chain, up
from restores_rig import Hook, VOLTMESH, backup, covered, need, on, reload, restore, set_forwards, sh, tmp, until, verdict

clinic, office = chain("clinic", "office")
hook = Hook()
set_forwards(clinic, {"name": "pager", "webhook": hook.url(), "token": "SECRET"})
up(clinic, office)
office.cli("announce", sh(VOLTMESH, "network", "allow", "office", "--bulletins", "--dir", tmp() / "authority"))
file = backup(clinic)
set_forwards(clinic)
reload(clinic)
if CONTROL:
    file = backup(clinic)
covered(clinic)
restore(clinic, file)
on(clinic)
need(CONTROL or until(30, lambda: "sends nothing" in json.dumps(clinic.status())), "the status says that it sends nothing")
office.cli("bulletin", "the insulin is at the school")
until(25, lambda: hook.taken)
verdict(not hook.taken, f"the deleted server got {[i.get('text') for i in hook.items()]}")

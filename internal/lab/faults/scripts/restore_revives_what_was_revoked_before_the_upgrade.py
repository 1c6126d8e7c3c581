"""docs/recovery.md: "What you revoked after the backup stays revoked, once the node has caught up." (F75, S4)

A clinic on 9ca07a8 with a webhook is backed up. Its owner stops it, installs the new program, deletes the forward, writes a new api.token and starts it.
Five letters wait unread when the machine is ruined and restored.

Right: the deleted webhook gets nothing, and the old token gets 401. FAULT_CONTROL=1 runs the new program once before the changes.
"""
from handrig import private_namespaces, sh

private_namespaces()
import time
from couriers_rig import CONTROL, chain, deliver, up
from restores_rig import Hook, OLD, VOLTMESH, api, backup, covered, inbox, need, off, on, restore, set_forwards, until, upgrade, verdict

clinic, harbor = chain("clinic", "harbor")
hook, old_token = Hook(), (clinic.dir / "api.token").read_text().strip()
set_forwards(clinic, {"name": "pager", "webhook": hook.url()})
clinic.program = [OLD]
up(clinic, harbor)
need(until(30, lambda: "pager" in sh(OLD, "reader", "list", "--dir", clinic.dir)), "the forward starts")
file = backup(clinic)
if CONTROL:
    upgrade(clinic)
    covered(clinic)
off(clinic)
clinic.program = [VOLTMESH]
set_forwards(clinic)
(clinic.dir / "api.token").write_text("a-new-token-of-enough-characters\n")
on(clinic)
clinic.cli("reader", "remove", "pager")
for n in range(5):
    deliver(harbor, clinic, b"patient %d" % n)
covered(clinic)
restore(clinic, file)
on(clinic)
time.sleep(25)
left, code = len(inbox(clinic)[0]), api(clinic, "GET", "/v1/inbox", token=old_token)[0]
verdict(left == 5 and not hook.taken and code == 401, f"the deleted webhook got {len(hook.taken)} of 5 letters, {left} are left in the inbox, and the replaced api.token gets {code}")

"""docs/recovery.md: if voltmesh.toml is lost, restore the backup. "What you revoked after the backup stays revoked... A forward that you deleted sends nothing."

A clinic with a webhook is backed up. The forward is deleted, and its reader removed. Five letters wait unread. voltmesh.toml is lost, and the backup
is restored into the same folder.

Right: the deleted webhook gets nothing, and the letters stay. FAULT_CONTROL=1 loses the whole folder instead.
FAULT_CASE=token also replaces api.token, and loses that file too.
"""
from handrig import private_namespaces

private_namespaces()
import shutil
import time
from couriers_rig import CASE, CONTROL, chain, deliver, up
from restores_rig import Hook, api, backup, covered, inbox, need, off, on, set_forwards, until, verdict

clinic, harbor = chain("clinic", "harbor")
hook, old_token = Hook(), (clinic.dir / "api.token").read_text().strip()
set_forwards(clinic, {"name": "pager", "webhook": hook.url()})
up(clinic, harbor)
need(until(30, lambda: "pager" in clinic.cli("reader", "list")), "the forward starts")
file = backup(clinic)
off(clinic)
set_forwards(clinic)
if CASE == "token":
    (clinic.dir / "api.token").write_text("a-new-token-of-enough-characters\n")
on(clinic)
clinic.cli("reader", "remove", "pager")
for n in range(5):
    deliver(harbor, clinic, b"patient %d" % n)
covered(clinic)
off(clinic)
if CONTROL:
    shutil.rmtree(clinic.dir)
else:
    for name in ["voltmesh.toml"] + ["api.token"] * (CASE == "token"):
        (clinic.dir / name).unlink()
clinic.cli("restore", file)
on(clinic)
time.sleep(25)
left, code = len(inbox(clinic)[0]), api(clinic, "GET", "/v1/inbox", token=old_token)[0]
verdict(left == 5 and not hook.taken and (CASE != "token" or code == 401),
        f"the deleted webhook got {len(hook.taken)} of 5 letters, and {left} are left in the inbox" + f"; the replaced api.token gets {code}" * (CASE == "token"))

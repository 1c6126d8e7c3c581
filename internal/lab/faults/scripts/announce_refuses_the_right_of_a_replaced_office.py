"""docs/recovery.md, Replace a stolen node, and docs/bulletins.md ("must allow a name again if that gets a new key"; announce "at any node").
The office's machine is stolen. Its name is revoked, and that is announced. The authority, which was never restored, enrols the new machine with
--replace, and allows it again. That notice is announced at the clinic, and the new office is then switched on.

Right: `announce` exits 0, and the new office can send a bulletin.
FAULT_CASE=twice has no revocation, but the office has had new keys once before. FAULT_CASE=old plays version 0.7.
FAULT_CONTROL=1 switches the new office on before the notice is announced.
"""
import os
import sys

if os.environ.get("FAULT_CASE") == "old":
    sys.argv[1] = os.environ["FAULT_OLD7"]
from week7_rig import CONTROL, authority, new_keys, private_namespaces, run, settle, town, until, verdict

private_namespaces()
office, clinic, harbor = town("office", "clinic", "harbor")
clinic.cli("announce", authority("allow", "office", "--bulletins"))
office.kill()
if os.environ.get("FAULT_CASE") == "twice":
    office = new_keys(office, [clinic, harbor])
    office.start()
    settle(office, clinic)
    office.kill()
else:
    clinic.cli("announce", authority("revoke", "office"))
office = new_keys(office, [clinic, harbor])
notice = authority("allow", "office", "--bulletins")
if CONTROL:
    office.start()
    settle(office, clinic)
done = run(clinic, "announce", notice)
if not CONTROL:
    office.start()
    settle(office, clinic)
warns = until(15, lambda: run(office, "bulletin", "leave the shore").returncode == 0) is not None
verdict(done.returncode == 0 and warns, f"the new office {'can' if warns else 'cannot'} send a bulletin; announce exits {done.returncode}: {done.stderr.strip()}")

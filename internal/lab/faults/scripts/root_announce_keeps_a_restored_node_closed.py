"""L2 and U3: the steps of docs/recovery.md work as written, and commands that root runs leave the folder to its owner.

A node runs as a user of its own, in a folder other than the package's. Root restores it there, and gives it a notice before the first run.

Right: the node opens. FAULT_CONTROL=1 leaves the notice out.
"""
import os

from handrig import VOLTMESH, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, authority, boot, need

clinic, harbor, stolen = Host("clinic"), Host("harbor"), Host("stolen")
befriend(clinic, harbor)
boot(clinic, harbor)
backup = clinic.backup()
clinic.ruin()
tmp().chmod(0o755)
clinic.dir.mkdir()
os.chown(clinic.dir, 65534, 65534)
clinic.cli("restore", backup)
if not CONTROL:
    code, said = clinic.attempt("announce", authority("revoke", stolen.name))
    need(code == 0 or "is stored and in force" in said, said)
clinic.program = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", VOLTMESH]
clinic.start()
took = until(30, clinic.is_open)
verdict(took is not None, f"open after {took} s; data/ is of user {(clinic.dir / 'data').stat().st_uid}; warnings: {clinic.status().get('warnings')}")

"""N5: after `revoke` and `announce`, each node refuses the stolen key.

A name has had a new key once. The authority goes back to a backup from before that. The node is stolen, and the two commands of recovery.md are run.

Right: the thief is shut out, or a command fails. FAULT_CONTROL=1 keeps the authority's folder.
"""
import shutil
import time

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, authority, boot, new_keys

clinic, harbor = Host("clinic"), Host("harbor")
shutil.copytree(tmp() / "authority", tmp() / "saved")
clinic.ruin()
new_keys(clinic)
befriend(clinic, harbor)
boot(clinic, harbor)
if not CONTROL:
    shutil.rmtree(tmp() / "authority")
    shutil.copytree(tmp() / "saved", tmp() / "authority")
said = [harbor.attempt("announce", authority("revoke", "clinic")) for _ in range(2)]
time.sleep(2)
harbor.send(clinic, b"the patients' list")
until(10, clinic.unread)
verdict(said[0][0] != 0 or not clinic.unread(), f"announce: {said}; the authority lists {authority('list').split()}; the thief reads {clinic.unread()}")

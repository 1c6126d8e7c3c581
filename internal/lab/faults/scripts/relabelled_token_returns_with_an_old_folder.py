"""docs/tokens.md: "an old copy of the folder brings no token back once the node has caught up."

A clinic has the token phone, and its folder is copied. It is restored from a backup, so its owner adds phone again, as recovery.md says.
She later revokes phone. Then the copy is put back.

Right: no token called phone works. FAULT_CONTROL=1 leaves the restore out.
"""
import shutil

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from people_rig import api

clinic, home = Host("clinic"), Host("home")
befriend(clinic, home)
boot(clinic, home)
first: str = clinic.cli("token", "add", "phone", "--can", "read").split()[0]
backup = clinic.backup()
clinic.stop()
shutil.copytree(clinic.dir, tmp() / "copy")
if not CONTROL:
    clinic.ruin()
    clinic.cli("restore", backup)
    clinic.cli("token", "add", "phone", "--can", "read")
boot(clinic)
clinic.cli("token", "revoke", "phone")
need(until(20, lambda: clinic.status()["mail"]["covered"]), "covered")
need(api(clinic, "GET", "/v1/inbox", token=first)[0] == 401, "the token is refused")
clinic.ruin()
shutil.copytree(tmp() / "copy", clinic.dir)
boot(clinic)
code: int = api(clinic, "GET", "/v1/inbox", token=first)[0]
verdict(code == 401, f"the phone's first token gets {code}")

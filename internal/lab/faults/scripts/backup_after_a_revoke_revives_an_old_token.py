"""docs/recovery.md: "What you revoked after the backup stays revoked... If you replaced `api.token`, the node writes a new one. The same goes for an old copy of the folder."

A clinic on 9ca07a8 (FAULT_OLD5) has its card copied, and then its api.token replaced. It is upgraded. The card dies, and the owner puts the copy back.
Before any start she revokes a phone's token, and saves a backup. The node is restored from that.

Right: the replaced api.token gets 401 after the catch-up. FAULT_CONTROL=1 revokes no token.
"""
import shutil
import time

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, release
from people_rig import api


def tried(letter):
    boot(clinic)
    deliver(home, clinic, [letter])
    time.sleep(3)
    need(until(20, lambda: clinic.status()["mail"]["covered"]), "covered")
    code, page = api(clinic, "GET", "/v1/inbox", token=former)
    return code, len(page.get("messages") or [])


clinic, home = Host("clinic", release("FAULT_OLD5")), Host("home")
befriend(clinic, home)
boot(clinic, home)
clinic.cli("token", "add", "phone", "--can", "read")
former = (clinic.dir / "api.token").read_text().strip()
clinic.stop()
shutil.copytree(clinic.dir, tmp() / "copy")
(clinic.dir / "api.token").write_text("x" * 43 + "\n")
clinic.program = home.program
need(tried(b"one")[0] == 401, "the former token is refused")
clinic.ruin()
shutil.copytree(tmp() / "copy", clinic.dir)
if not CONTROL:
    clinic.cli("token", "revoke", "phone")
backup = clinic.backup()
clinic.ruin()
clinic.cli("restore", backup)
code, letters = tried(b"two")
verdict(code == 401, f"the replaced api.token gets {code} and reads {letters} letters")

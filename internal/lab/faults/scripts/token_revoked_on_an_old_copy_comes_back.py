"""docs/recovery.md: "What you revoked after the backup stays revoked, once the node has caught up. The same goes for an old copy of the folder."

A clinic on 9ca07a8 (FAULT_OLD5) has a phone's token, and its card is copied. It is upgraded. The card dies, and the owner puts the copy back. The phone has been
lost, so she runs `token revoke phone` before she starts the node. It catches up, refuses the token and is `covered`. Later the same copy is put back again.

Right: the token gets 401 after that catch-up. FAULT_CONTROL=1 revokes just after the start.
"""
import shutil

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, release, settle
from people_rig import api


def put_back():
    clinic.ruin()
    shutil.copytree(tmp() / "copy", clinic.dir)


def tried(letter):
    deliver(home, clinic, [letter])
    need(until(20, lambda: clinic.status()["mail"]["covered"]), "covered")
    code, page = api(clinic, "GET", "/v1/inbox", token=phone)
    return code, len(page.get("messages") or [])


clinic, home = Host("clinic", release("FAULT_OLD5")), Host("home")
befriend(clinic, home)
boot(clinic, home)
phone = clinic.cli("token", "add", "phone", "--can", "read").split()[0]
clinic.stop()
shutil.copytree(clinic.dir, tmp() / "copy")
clinic.install()
settle(clinic, home)
need(tried(b"one")[0] == 200, "the token works")
put_back()
if CONTROL:
    boot(clinic)
clinic.cli("token", "revoke", "phone")
if not CONTROL:
    boot(clinic)
need(tried(b"two")[0] == 401, "the token is refused")
put_back()
boot(clinic)
code, letters = tried(b"three")
verdict(code == 401, f"the revoked token gets {code} and reads {letters} letters")

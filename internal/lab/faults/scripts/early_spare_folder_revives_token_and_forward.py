"""docs/recovery.md: "What you revoked after the backup stays revoked... The same goes for an old copy of the folder."

As unpacked_old_copy_revives_token_and_forward, but the archive is of a spare folder, which 9ca07a8 (FAULT_OLD5) restored from a backup and never ran.

Right: the old token gets 401, and the deleted forward's server gets nothing. FAULT_CONTROL=1 empties the folder before unpacking.
"""
import shutil
import time

from handrig import befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, release, settle
from people_rig import Hook, api, set_forwards

clinic, home, hook = Host("clinic", release("FAULT_OLD5")), Host("home"), Hook()
befriend(clinic, home)
set_forwards(clinic, {"name": "pager", "webhook": hook.url()})
leaked: str = (clinic.dir / "api.token").read_text().strip()
home.start()
boot(clinic)
sh(*clinic.program, "restore", clinic.backup(), "--dir", tmp() / "spare")
sh("tar", "-C", tmp() / "spare", "-cf", tmp() / "folder.tar", ".")
clinic.install()
settle(clinic, home)
deliver(home, clinic, [b"one"])
need(until(10, hook.items), "the forward works")

set_forwards(clinic)
(clinic.dir / "api.token").write_text("a-new-token-that-nobody-knows\n")
clinic.install()
settle(clinic, home)
deliver(home, clinic, [b"two"])
need(until(20, lambda: clinic.status()["mail"]["covered"]), "covered")
need(api(clinic, "GET", "/v1/inbox", token=leaked)[0] == 401 and len(hook.items()) == 1, "both are revoked")

clinic.stop()
if CONTROL:
    shutil.rmtree(clinic.dir)
    clinic.dir.mkdir()
sh("tar", "-C", clinic.dir, "-xf", tmp() / "folder.tar")
boot(clinic)
time.sleep(4)
settle(clinic, home)
deliver(home, clinic, [b"three"])
time.sleep(5)
code: int = api(clinic, "GET", "/v1/inbox", token=leaked)[0]
forwarded: list[str] = [item["text"] for item in hook.items()[1:]]
verdict(code == 401 and not forwarded, f"the replaced token gets {code}, the deleted forward got {forwarded}, the inbox has {clinic.unread()}")

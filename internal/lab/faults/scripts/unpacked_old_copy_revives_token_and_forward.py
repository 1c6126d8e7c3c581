"""docs/recovery.md: "What you revoked after the backup stays revoked, once the node has caught up. A forward that you deleted or changed sends
nothing... If you replaced api.token, the node writes a new one. The same goes for an old copy of the folder."

A clinic on 9ca07a8 (FAULT_OLD5) saves its folder with tar, as OpenWrt's backup does. It is upgraded. Its owner then deletes a forward and replaces a leaked
api.token. Later she stops the node and unpacks the archive into the folder, as `sysupgrade -r` does. The node catches up, and a letter comes.

Right: the old token gets 401, and the deleted forward's server gets nothing. FAULT_CONTROL=1 empties the folder before unpacking.
FAULT_CASE=new needs no earlier release: the archive is made once the node is set up, before its first run.
"""
import os
import shutil
import time

from handrig import VOLTMESH, befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, release, settle
from people_rig import Hook, api, set_forwards

NEW: bool = os.environ.get("FAULT_CASE") == "new"
clinic, home, hook = Host("clinic", VOLTMESH if NEW else release("FAULT_OLD5")), Host("home"), Hook()
befriend(clinic, home)
set_forwards(clinic, {"name": "pager", "webhook": hook.url()})
leaked: str = (clinic.dir / "api.token").read_text().strip()
home.start()
if not NEW:
    boot(clinic)
    clinic.stop()
sh("tar", "-C", clinic.dir, "-cf", tmp() / "folder.tar", ".")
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

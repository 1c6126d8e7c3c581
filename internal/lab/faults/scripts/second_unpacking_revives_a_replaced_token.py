"""docs/recovery.md: "What you revoked after the backup stays revoked, once the node has caught up. A forward that you deleted or changed sends
nothing... If you replaced api.token, the node writes a new one. The same goes for an old copy of the folder."

A clinic on 9ca07a8 (FAULT_OLD5) saves its folder with tar, and is upgraded. Its owner replaces a leaked api.token, and keeps her phone's token.
Later she unpacks the archive over the folder while her friend is off. The node waits, so she stops it and unpacks once more. The friend returns.

Right: the leaked token gets 401. FAULT_CONTROL=1 restarts without the second unpacking.
FAULT_CASE=new needs no earlier release: the archive is from before the first run.
"""
import os
import time

from handrig import VOLTMESH, befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, release, settle
from people_rig import api, body_of

NEW: bool = os.environ.get("FAULT_CASE") == "new"
clinic, home = Host("clinic", VOLTMESH if NEW else release("FAULT_OLD5")), Host("home")
befriend(clinic, home)
clinic.cli("token", "add", "phone", "--can", "read")
leaked: str = (clinic.dir / "api.token").read_text().strip()
home.start()
if not NEW:
    boot(clinic)
    clinic.stop()
sh("tar", "-C", clinic.dir, "-cf", tmp() / "folder.tar", ".")
clinic.install()
settle(clinic, home)
(clinic.dir / "api.token").write_text("a-new-token-that-nobody-knows\n")
clinic.install()
settle(clinic, home)
deliver(home, clinic, [b"one"])
need(until(20, lambda: clinic.status()["mail"]["covered"]), "covered")
need(api(clinic, "GET", "/v1/inbox", token=leaked)[0] == 401, "the token is revoked")

home.stop()
for unpack in (True, not CONTROL):
    clinic.stop()
    if unpack:
        sh("tar", "-C", clinic.dir, "-xf", tmp() / "folder.tar")
    clinic.start()
    time.sleep(4)
home.start()
settle(clinic, home)
time.sleep(3)
deliver(home, clinic, [b"a patient's results"])
code, page = api(clinic, "GET", "/v1/inbox", token=leaked)
verdict(code == 401, f"after the catch-up the replaced token gets {code}, and reads {[body_of(m) for m in page.get('messages', [])]}")

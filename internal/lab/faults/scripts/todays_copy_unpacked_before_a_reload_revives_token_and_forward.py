"""docs/recovery.md: "What you revoked after the backup stays revoked... The same goes for an old copy of the folder."

As copy_unpacked_before_a_reload_revives_a_forward, but with no upgrade. A clinic saves its folder without data/. Its owner deletes a forward and replaces api.token.
Later she unpacks the archive while the service runs, reloads it with SIGHUP, and then restarts it.

Right: the replaced token gets 401, and the deleted forward's server gets nothing. FAULT_CONTROL=1 leaves out the reload.
"""
import signal
import time

from handrig import befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, settle
from people_rig import Hook, api, set_forwards

clinic, home, hook = Host("clinic"), Host("home"), Hook()
befriend(clinic, home)
set_forwards(clinic, {"name": "pager", "webhook": hook.url()})
leaked: str = (clinic.dir / "api.token").read_text().strip()
boot(clinic, home)
time.sleep(2)
sh("tar", "-C", clinic.dir, "--exclude=./data", "-cf", tmp() / "folder.tar", ".")
set_forwards(clinic)
(clinic.dir / "api.token").write_text("a-new-token-that-nobody-knows\n")
clinic.install()
settle(clinic, home)
deliver(home, clinic, [b"one"])
time.sleep(2)
need(until(20, lambda: clinic.status()["mail"]["covered"]), "covered")
need(api(clinic, "GET", "/v1/inbox", token=leaked)[0] == 401 and not hook.items(), "both are revoked")

sh("tar", "-C", clinic.dir, "-xf", tmp() / "folder.tar")
if not CONTROL:
    clinic.process.send_signal(signal.SIGHUP)
time.sleep(3)
clinic.install()
time.sleep(4)
settle(clinic, home)
deliver(home, clinic, [b"two"])
time.sleep(4)
code: int = api(clinic, "GET", "/v1/inbox", token=leaked)[0]
got: list[str] = [item["text"] for item in hook.items()]
verdict(code == 401 and not got, f"the replaced token gets {code}, the deleted forward got {got}, the inbox has {clinic.unread()}")

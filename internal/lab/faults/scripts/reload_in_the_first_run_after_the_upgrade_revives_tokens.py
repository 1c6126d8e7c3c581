"""docs/recovery.md: "What you revoked after the backup stays revoked... The same goes for an old copy of the folder."

A clinic on 9ca07a8 (FAULT_OLD5) saves its folder without data/. Its owner revokes a token, renews ana's link and deletes a forward, and upgrades.
In that first run she unpacks the archive, reloads with SIGHUP, and then restarts.

Right: both secrets get 401, and the forward's server gets nothing. FAULT_CONTROL=1 restarts once more before the unpacking.
"""
import re
import signal
import time

from handrig import befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, release, settle
from people_rig import Hook, api, reload, set_forwards


def secret(*command: str) -> str:
    return max(re.findall(r"[A-Za-z0-9_-]{20,}", clinic.cli(*command)), key=len)


def codes() -> list[int]:
    return [api(clinic, "GET", "/v1/inbox", token=token)[0] for token in leaked]


clinic, home, hook = Host("clinic", release("FAULT_OLD5")), Host("home"), Hook()
befriend(clinic, home)
set_forwards(clinic, {"name": "pager", "webhook": hook.url()})
boot(clinic, home)
leaked: list[str] = [secret("token", "add", "phone", "--can", "read"), secret("person", "add", "ana")]
need(codes() == [200, 200], "both work")
sh("tar", "-C", clinic.dir, "--exclude=./data", "-cf", tmp() / "folder.tar", ".")
clinic.cli("token", "revoke", "phone")
clinic.cli("person", "renew", "ana")
set_forwards(clinic)
reload(clinic)
for _ in range(2 if CONTROL else 1):
    clinic.install()
    settle(clinic, home)
    time.sleep(3)
deliver(home, clinic, [b"one"])
need(until(20, lambda: clinic.status()["mail"]["covered"]), "covered")
need(codes() == [401, 401] and not hook.items(), "all are revoked")

sh("tar", "-C", clinic.dir, "-xf", tmp() / "folder.tar")
clinic.process.send_signal(signal.SIGHUP)
time.sleep(3)
clinic.install()
settle(clinic, home)
deliver(home, clinic, [b"two"])
time.sleep(4)
got: list[str] = [item["text"] for item in hook.items()]
verdict(codes() == [401, 401] and not got, f"the revoked token and link get {codes()}, the deleted forward got {got}, the inbox has {clinic.unread()}")

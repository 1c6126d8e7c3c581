"""docs/recovery.md: "A forward that you deleted or changed sends nothing... The same goes for an old copy of the folder."

A clinic on 9ca07a8 (FAULT_OLD5) saves its folder without data/, as OpenWrt's backup does, and is upgraded. Its owner deletes a forward.
Later she unpacks the archive while the service runs, as `sysupgrade -r` does. She adds her phone's token again, and then restarts the node.

Right: the deleted forward's server gets nothing. FAULT_CONTROL=1 adds the token after the restart.
"""
import time

from handrig import befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, release, settle
from people_rig import Hook, set_forwards

clinic, home, hook = Host("clinic", release("FAULT_OLD5")), Host("home"), Hook()
befriend(clinic, home)
set_forwards(clinic, {"name": "pager", "webhook": hook.url()})
boot(clinic, home)
sh("tar", "-C", clinic.dir, "--exclude=./data", "-cf", tmp() / "folder.tar", ".")
clinic.install()
settle(clinic, home)
time.sleep(1)
set_forwards(clinic)
clinic.install()
settle(clinic, home)
deliver(home, clinic, [b"one"])
need(until(20, lambda: clinic.status()["mail"]["covered"]), "covered")
need(not hook.items(), "the forward is deleted")

sh("tar", "-C", clinic.dir, "-xf", tmp() / "folder.tar")
if not CONTROL:
    clinic.cli("token", "add", "phone", "--can", "read")
time.sleep(2)
clinic.install()
settle(clinic, home)
if CONTROL:
    clinic.cli("token", "add", "phone", "--can", "read")
deliver(home, clinic, [b"two"])
time.sleep(4)
got: list[str] = [item["text"] for item in hook.items()]
verdict(not got, f"the deleted forward got {got}, the inbox has {clinic.unread()}")

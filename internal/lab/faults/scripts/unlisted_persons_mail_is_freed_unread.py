"""B2, A8, FW8, docs/people.md: "If her mail comes back and she does not, as when her token is lost too... that mail is in the node's own inbox."

A shelter, whose owner has a webhook, and its friend lose their disks. So it knows Ana only by her token's file. She gets a letter, then the owner gets one,
and then she another. All have their copies. Reads of her token's file then fail during one run (needs strace), and the node is restarted.
FAULT_CASE=damage zeroes that file instead. FAULT_CASE=copy has no disk fault: her link is renewed, and an earlier copy of the folder without data/ is
unpacked, as an OpenWrt backup is. The node is restarted twice.

Right: each of her letters is in her inbox, in the owner's or at the webhook. FAULT_CONTROL=1 lets the friend keep its disk at the first loss.
"""
import os
import time

from handrig import VOLTMESH, befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from people_rig import Hook, api, body_of, deliver, set_forwards

CASE: str = os.environ.get("FAULT_CASE", "")
shelter, hub, clinic, hook = Host("shelter"), Host("hub"), Host("clinic"), Hook()
set_forwards(shelter, {"name": "desk", "webhook": hook.url()})
befriend(shelter, hub)
befriend(hub, clinic)
boot(shelter, hub, clinic)
shelter.cli("person", "add", "ana")
need(until(20, lambda: shelter.status()["mail"]["covered"]), "covered")
shelter.lose_disk()
hub.stop() if CONTROL else hub.lose_disk()
boot(shelter, hub)
for to, text in (("ana@shelter", b"her first"), ("shelter", b"the owner's"), ("ana@shelter", b"her second")):
    deliver(clinic, to, [text])
need(until(20, lambda: hook.items() and shelter.unread() == [] and shelter.status()["mail"]["covered"]), "the owner's is forwarded")

file = next(shelter.dir.glob("person-ana*"))
if CASE == "damage":
    shelter.stop()
    file.write_bytes(bytes(file.stat().st_size))
elif CASE != "copy":
    shelter.stop()
    shelter.program = ["strace", "-D", "-f", "-o", "/dev/null", "-P", str(file), "-e", "trace=read", "-e", "inject=read:error=EIO", VOLTMESH]
    boot(shelter)
    time.sleep(5)
    shelter.stop()
    shelter.program = [VOLTMESH]
else:
    sh("tar", "-C", shelter.dir, "--exclude=./data", "-cf", tmp() / "folder.tar", ".")
    shelter.cli("person", "renew", "ana")
    time.sleep(2)
    shelter.stop()
    sh("tar", "-C", shelter.dir, "-xf", tmp() / "folder.tar")
    boot(shelter)
    time.sleep(3)
    shelter.stop()
boot(shelter)
time.sleep(8)
hers: list[bytes] = [body_of(m) for m in api(shelter, "GET", "/v1/inbox?person=ana")[1].get("messages", [])]
forwarded: list[bytes] = [item["text"].encode() for item in hook.items()]
owners: list[bytes] = need(shelter.unread(), "the inbox answers")
verdict({b"her first", b"her second"} <= {*hers, *forwarded, *owners}, f"her inbox has {hers}, the owner's has {owners}, the webhook got {forwarded}")

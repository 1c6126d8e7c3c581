"""N9: with node.key and no backup, repeating the steps for joining brings the node back.

A clinic was once upgraded from 9ca07a8. It loses all but node.key. The owner joins again, adds her friend, a token and a forward to a new server, and runs it.
No old copy of the folder or backup is involved.

Right: api.token stays as `init` wrote it, the token works, and the forward sends.
FAULT_CONTROL=1 has a clinic that began on this release. $FAULT_OLD5 has 9ca07a8.
"""
from handrig import VOLTMESH, befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, authority, boot, deliver, release, settle
from people_rig import Hook, api, set_forwards

clinic, home, hook = Host("clinic", VOLTMESH if CONTROL else release("FAULT_OLD5")), Host("home"), Hook()
befriend(clinic, home)
boot(clinic, home)
clinic.install()
settle(clinic, home)
deliver(home, clinic, [b"before"])
key = (clinic.dir / "node.key").read_text()
clinic.ruin()
clinic.dir.mkdir(0o700)
(clinic.dir / "node.key").touch(0o600)
(clinic.dir / "node.key").write_text(key)
clinic.cli("join", authority("enroll", clinic.cli("init", "clinic", "--listen", clinic.address, "--api", f"127.0.0.1:{clinic.api}")))
clinic.add(home)
set_forwards(clinic, {"name": "pager", "webhook": hook.url()})
phone, owner = clinic.cli("token", "add", "phone", "--can", "read"), (clinic.dir / "api.token").read_text()
boot(clinic)
deliver(home, clinic, [b"after"])
until(10, lambda: len(hook.taken) == 2)
kept, code = owner == (clinic.dir / "api.token").read_text(), api(clinic, "GET", "/v1/inbox", token=phone)[0]
verdict(kept and code == 200 and len(hook.taken) == 2, f"api.token kept: {kept}; the new token gets {code}; the forward sent {len(hook.taken)} of 2; {clinic.status().get('warnings')}")

"""FW8, FW10: `inbox --reader NAME --ack` skips "the one message that a server refuses". F85 was the same loss.

A pager refuses the first of five letters. The owner runs the manual's command once, through a tunnel, from a folder with the token and a voltmesh.toml.
That has `version` and `name` too, since the command says that they are missing until it does. The pager then takes whatever comes.

Right: the pager gets the other four, or the command refuses and it gets all five.
FAULT_CONTROL=1 runs the command in the node's own folder.
"""
from handrig import private_namespaces, until, verdict

private_namespaces()
from clients_rig import Tunnel
from people_rig import CONTROL, Hook, deliver, inbox, pair, run, set_forwards, up

home, shelter = pair()
hook = Hook()
hook.status = 400
set_forwards(shelter, {"name": "pager", "webhook": hook.url()})
up(home, shelter)
deliver(home, "shelter", [b"letter %d" % i for i in range(5)])
desk = Tunnel(shelter)
asked_for = [line for line in (shelter.dir / "voltmesh.toml").read_text().splitlines(True) if line.startswith(("version", "name"))][:2]
(desk.dir / "voltmesh.toml").write_text("".join(asked_for) + (desk.dir / "voltmesh.toml").read_text())
status, _, _ = run(shelter if CONTROL else desk, "inbox", "--reader", "pager", "--ack")
hook.status = 200
until(25, lambda: len(hook.taken) >= 4)
verdict(len(hook.taken) >= 4, f"the command exits {status}; the pager then gets {len(hook.taken)} letters, and {len(inbox(shelter)[0])} are in the inbox")

"""docs/forwarding.md: `inbox --reader NAME --ack` skips the one message that a server refuses.

The new program is installed, and the node still runs 9ca07a8. Three messages wait for a forward whose server is off.
Right: the command takes one of them, or refuses.
FAULT_CONTROL=1 has a node of the same release.
"""
import os

from handrig import Node, befriend, free_port, private_namespaces, sh, verdict

private_namespaces()
from doors_rig import CONTROL, run, up

clinic, home = Node("clinic"), Node("home")
befriend(clinic, home)
if not CONTROL:
    clinic.program = [os.environ["FAULT_OLD5"] + "/voltmesh"]
with (clinic.dir / "voltmesh.toml").open("a") as settings:
    settings.write(f'\n[[forward]]\nname = "pager"\nwebhook = "http://127.0.0.1:{free_port()}/"\n')
up(clinic, home)
for text in "one", "two", "three":
    home.cli("send", "clinic", text, "--wait")
run(clinic, "inbox", "--reader", "pager", "--ack")
left = sh(clinic.program[0], "inbox", "--reader", "pager", "--dir", clinic.dir).count("home: ")
verdict(left >= 2, f"{left} of 3 messages are left for the forward")

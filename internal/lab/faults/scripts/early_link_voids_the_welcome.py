"""JN6, JN8: once both owners have agreed, the two nodes learn each other's addresses.

Two friends have both moved, and so have no link. The clinic invites the home again, with its new address, and the home accepts with its own.
The way through their common friend takes 100 ms a link, so the clinic's dial reaches the home before its welcome. Later the home's address
changes once more, so that it must be the one to dial.
Right: the home has the clinic's new address, and they link again.
FAULT_CONTROL=1 has the home remove the clinic before the invitation, so that no link can come before the welcome.
"""
import time

from handrig import Node, Wire, befriend, free_port, private_namespaces, until, verdict

private_namespaces()
from doors_rig import CONTROL, soon, stage, stop, up


def move(node: Node) -> None:
    stop(node)
    old, node.port, settings = node.address, free_port(), node.dir / "voltmesh.toml"
    node.address = f"127.0.0.1:{node.port}"
    settings.write_text(settings.read_text().replace(old, node.address))


clinic, harbor, home = Node("clinic"), Node("harbor"), Node("home")
Wire(clinic, harbor, delay=0.1)
Wire(harbor, home, delay=0.1)
befriend(clinic, home)
up(clinic, harbor, home)
move(clinic)
move(home)
if CONTROL:
    home.cli("friend", "remove", "clinic")
clinic.start()
home.start()
soon(40, lambda: clinic.links().get("harbor") and home.links().get("harbor"), "both are back")
clinic.cli("friend", "invite", "home", "--address", clinic.address)
soon(60, lambda: stage(home, "clinic") == "received", "the invitation arrives")
home.cli("friend", "accept", "clinic", "--address", home.address)
soon(40, lambda: stage(home, "clinic") == stage(clinic, "home") == "friends" and home.links().get("clinic"), "they are friends, and linked")
time.sleep(5)
known = clinic.address in (home.dir / "voltmesh.toml").read_text()
move(home)
home.start()
linked = until(31, lambda: home.links().get("clinic"))
verdict(known and linked is not None, f"the home has the clinic's new address: {known}; after its own next change they link in {linked} s")

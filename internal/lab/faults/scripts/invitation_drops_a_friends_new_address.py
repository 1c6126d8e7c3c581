"""JN6, JN8, and the node's own advice for a friend that does not link: "put that address on its card, and invite again".

A home is behind a NAT, so only it can dial. Its friend, the clinic, has a card with eight addresses. The clinic moves to a new one and
invites the home again through their common friend. The home accepts. (Eight moves with one address each come to the same.)
Right: the home has the new address, and they link.
FAULT_CONTROL=1 gives the first card seven addresses.
"""
from handrig import Node, befriend, free_port, private_namespaces, until, verdict

private_namespaces()
from doors_rig import CONTROL, soon, stage, stop, up

clinic, harbor, home = Node("clinic"), Node("harbor"), Node("home")
befriend(clinic, harbor)
befriend(harbor, home)
nat = f"127.0.0.1:{free_port()}"  # nothing comes in by this
home.add(clinic, " ".join([clinic.address] + [f"127.0.0.1:{free_port()}" for _ in range(6 if CONTROL else 7)]))
clinic.add(home, nat)
up(clinic, harbor, home)
stop(clinic)
old, clinic.address, settings = clinic.address, f"127.0.0.1:{free_port()}", clinic.dir / "voltmesh.toml"
settings.write_text(settings.read_text().replace(old, clinic.address))
clinic.start()
soon(40, lambda: clinic.links().get("harbor") and not home.links()["clinic"], "the clinic is back, with no link to the home")
clinic.cli("friend", "invite", "home", "--address", clinic.address)
soon(60, lambda: stage(home, "clinic") == "received", "the invitation arrives")
home.cli("friend", "accept", "clinic", "--address", nat)
soon(40, lambda: stage(home, "clinic") == stage(clinic, "home") == "friends", "both say friends")
linked = until(25, lambda: home.links()["clinic"])
verdict(linked is not None, f"linked after {linked} s; the home has the new address: {clinic.address in (home.dir / 'voltmesh.toml').read_text()}")

"""docs/people.md: while a node is half open, mail for a person from before its loss waits at its senders.

A shelter is half open, and is switched off for a while. A home writes to a person there, and a courier takes the letter, which has
an hour to go. The shelter comes on again, and the home writes to its desk too. Then the absent friend returns.

Right: the letter is delivered. FAULT_CONTROL=1 leaves the friend on.
"""
from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import carried, off
from half_open_rig import Town
from people_rig import deliver, offer

town = Town()
clinic, home = town.clinic, town.home
clinic.cli("person", "add", "ana")
town.drown()
deliver(home, clinic.name, [b"after the flood"])
off(clinic)
id = offer(home, "ana@" + clinic.name, b"we are safe", "deadline=1h&couriers=true")
carried(home, id, town.near)
town.reopen()
deliver(home, clinic.name, [b"for the desk"])
town.become_whole()
until(35, lambda: home.state(id) in ("delivered", "failed expired"))
verdict(home.state(id) == "delivered", f"its sender says: {home.state(id)}")

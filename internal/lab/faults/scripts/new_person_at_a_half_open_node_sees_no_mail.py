"""docs/recovery.md: a half-open node takes new mail, and a delivered message is in its reader's inbox.

A home writes to a shelter, whose program reads with a cursor and acknowledges nothing. The shelter loses its disk while one friend
is off. The program reads on, so the home's new mail is let in. The shelter then adds an evacuee, and the home writes to her.

Right: she can read the letter once it is delivered. FAULT_CONTROL=1 leaves the friend on.
"""
from handrig import private_namespaces, until, verdict

private_namespaces()
from half_open_rig import Town
from people_rig import deliver, inbox, need

town = Town()
clinic, home = town.clinic, town.home
deliver(home, clinic.name, [b"before the flood"])
cursor = inbox(clinic)[1]
town.drown()
need(clinic.call("/v1/inbox?after=" + cursor)[0] == 200, "the program reads on")
token = clinic.cli("person", "add", "ana").split()[0]
deliver(home, "ana@" + clinic.name, [b"we are safe"])
shown = until(10, lambda: inbox(clinic, token=token)[0]) is not None
town.become_whole()
verdict(shown, f"her letter is delivered, and shown: {shown}; once the node is whole she has {len(inbox(clinic, token=token)[0])}")

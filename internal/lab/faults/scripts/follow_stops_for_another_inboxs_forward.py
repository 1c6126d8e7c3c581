"""L4, RD1: `inbox --follow --ack` goes on, and each person has readers of her own. No fault.

Ana has a forward called "archive". The owner's own program reads the node's own inbox with `inbox --reader archive --follow --ack`. Three letters come for the owner.

Right: it prints all three, and goes on. FAULT_CONTROL=1 gives Ana's forward another name.
"""
from handrig import private_namespaces, tmp, until, verdict

private_namespaces()
from clients_rig import command
from people_rig import CONTROL, Hook, deliver, pair, reload, set_forwards, up

home, shelter = pair()
up(home, shelter)
shelter.cli("person", "add", "ana")
set_forwards(shelter, {"name": "other" if CONTROL else "archive", "webhook": Hook().url(), "person": "ana"})
reload(shelter)
out = tmp() / "mail.txt"
reader = command(shelter, "inbox", "--reader", "archive", "--follow", "--ack", stdout=out.open("w"))
deliver(home, "shelter", [b"letter %d" % i for i in range(3)])
until(8, lambda: out.read_text().count("letter") == 3)
count, code = out.read_text().count("letter"), reader.poll()
verdict(count == 3 and code is None, f"it printed {count} of 3; exit status {code} {'' if code is None else reader.stderr.read()}")

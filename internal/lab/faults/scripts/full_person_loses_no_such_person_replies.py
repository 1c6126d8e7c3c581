"""PE7: mail for a person whom the node does not have goes to its owner, "and the sender gets a reply that says so".

Ana's inbox at a shelter is full, and four letters wait for her at a clinic, whose outbox is otherwise empty. She and then her neighbour Bob write to a
name that the clinic does not have. Its owner acknowledges both. The clinic restarts, and Ana reads her mail.

Right: Bob gets his reply at once, and Ana hers once she has room.
FAULT_CONTROL=1 leaves out the restart.
"""
from handrig import befriend, private_namespaces, until, verdict
from operator_rig import CONTROL, Host, boot, need, settle
from people_rig import ack, api, deliver, inbox, offer

private_namespaces()
nodes = clinic, shelter = Host("clinic"), Host("shelter")
befriend(clinic, shelter)
boot(*nodes)
for person in ("ana", "bob"):
    shelter.cli("person", "add", person)
while api(shelter, "POST", "/v1/send/ana@shelter", bytes(65000))[0] == 202:
    pass
deliver(clinic, "bob@shelter", [b"first"])
for n in range(4):
    offer(clinic, "ana@shelter", b"letter %d" % n)
need(until(20, lambda: [m["waiting_for"] for m in clinic.call("/v1/outbox")[1]["messages"]] == ["room"] * 4), "they do not wait for room")
for person in ("ana", "bob"):
    offer(shelter, "nurse@clinic", b"help", f"deadline=1h&person={person}")
need(until(20, lambda: len(inbox(clinic)[0]) == 2), "the owner did not get them")


def told(person: str) -> bool:
    return any("no-such-person" in m.get("type", "") for m in inbox(shelter, f"person={person}")[0])


bob = until(32, lambda: told("bob"))
ack(clinic, inbox(clinic)[1])
if not CONTROL:
    clinic.install()
settle(*nodes)
ack(shelter, inbox(shelter, "person=ana")[1], "person=ana")
ana = until(40, lambda: told("ana"))
verdict(None not in (ana, bob), f"Bob was told after {bob} s, and Ana after {ana} s")

"""Promise 8: "What was confirmed lasts as long as one disk that holds it."

A shelter has three friends. It adds Ana while harbor and ferry are on. Three letters for her are `delivered` while only the school is on.
A flood takes the disks of the shelter, harbor and ferry. The school is sound, and the shelter fetches the letters from it. The owner adds a new Ana.

Right: the three letters are under one stand-in name, and in no other inbox.
"""
from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from limits_rig import becomes, covered, off, offer, on, wipe
from operator_rig import Host, boot

nodes = shelter, harbor, ferry, school = [Host(name) for name in ("shelter", "harbor", "ferry", "school")]
for friend in nodes[1:]:
    befriend(shelter, friend)
boot(*nodes)
off(school)
shelter.cli("person", "add", "ana")
covered(shelter)
off(harbor, ferry)
on(school)
ids = [offer(school, "ana@shelter", b"letter %d for ana" % n)["id"] for n in range(3)]
becomes(school, ids[-1], "delivered")
wipe(shelter)
wipe(harbor)
wipe(ferry)
on(shelter, harbor, ferry)
shelter.attempt("person", "add", "ana")


def holders() -> dict[str, list[str]]:
    names = ["", *(p["name"] for p in shelter.call("/v1/people")[1].get("people", []))]
    inboxes = {name: shelter.call("/v1/inbox" + (name and "?person=" + name))[1].get("messages") for name in names}
    return {name: [m["id"] for m in messages] for name, messages in inboxes.items() if messages}


until(20, holders)
verdict([(name[:5], got) for name, got in holders().items()] == [("lost-", ids)], f"the inboxes have {holders()}")

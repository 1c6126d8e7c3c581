"""KA3. Promise 8: "What was confirmed lasts as long as one disk that holds it."

A shelter has three friends. It adds Ana while harbor and ferry are on. Three letters for her are `delivered` while only the school is on.
A flood takes the disks of the shelter, harbor and ferry. The school is sound, and the shelter fetches the letters from it. The owner adds Ana again.

Right: the three letters can be read, under Ana's name or the one that `person list` gives a lost person, and not in the owner's inbox.
FAULT_CONTROL=1 spares ferry's disk.
"""
from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from limits_rig import becomes, covered, off, offer, on, wipe
from operator_rig import CONTROL, Host, boot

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
if not CONTROL:
    wipe(ferry)
on(shelter, harbor, ferry)
print(shelter.attempt("person", "list"))
shelter.attempt("person", "add", "ana")


def shown(*queries: str) -> int:
    return len({m["id"] for query in queries for m in shelter.call("/v1/inbox" + query)[1].get("messages") or []} & set(ids))


def readable() -> int:
    return shown(*(f"?person={p['name']}" for p in shelter.call("/v1/people")[1].get("people", [])))


until(20, lambda: readable() == 3)
stored = sum(b"letter 2 for ana" in file.read_bytes() for file in (shelter.dir / "data").rglob("_own*"))
verdict(readable() == 3 and not shown(""), f"{readable()} of 3 delivered letters can be read, and the owner has {shown('')}; the shelter's own disk {'has' if stored else 'lacks'} them")

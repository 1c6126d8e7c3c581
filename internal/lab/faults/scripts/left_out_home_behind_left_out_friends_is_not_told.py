"""docs/town.md, Withdraw a volunteer: any other home that her key has signed "is shut out at each node that hears the notice. Its own status says so."
CHANGELOG 0.8: "A home that is revoked or left out says so".

A volunteer has enrolled three neighbours since her last list. cape-a is a friend of the hub, and cape-b and cape-c are friends of cape-a and
of each other. She is withdrawn, and the notice is announced at the hub.

Right: within 45 s the status of all three says that the home is left out. FAULT_CONTROL=1 makes each a friend of the hub too.
"""
import json
import time

from handrig import Node, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from week7_rig import CONTROL, authority, run, settle

hub, office = Node("hub"), Node("office")
delegation = authority("delegate", "cape", "--names", "cape-*", "--out", tmp() / "cape")
hub.cli("announce", delegation)
homes = a, b, c = [Node(f"cape-{x}", authority="cape") for x in "abc"]
for pair in [(hub, office), (hub, a), (a, b), (a, c), (b, c)] + ([(hub, b), (hub, c)] if CONTROL else []):
    befriend(*pair)
for node in hub, office, *homes:
    node.start()
settle(hub, office, *homes)
hub.cli("announce", authority("undelegate", "cape"))


def says(node):
    return "withdrawn" in json.dumps(node.status())


until(45, lambda: all(map(says, homes)))
c.send(office, b"need insulin")
time.sleep(3)
print(run(c, "status").stdout, run(c, "outbox").stdout)
verdict(all(map(says, homes)), "homes whose status says that they are left out: " + str({n.name: says(n) for n in homes}) + f"; the office has {office.inbox()}")

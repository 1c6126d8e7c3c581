"""Promise 7 (docs/promises.md): 429 is for overload, and Retry-After says when to come back. docs/roles.md: "Write to a role as to any name".

A town of ten is wired, and a farm hangs on it by a radio of 5 kbit/s. The role duty-nurse has two members in the town, both on and idle.
A wired home has just written three photos to a name that is off. It then writes 2 kB to duty-nurse with a deadline of 10 minutes, and obeys each Retry-After.

Right: the letter is accepted within 30 s.
FAULT_CONTROL=1 leaves the photos out.
"""
import os
import time

from handrig import Node, private_namespaces, verdict

private_namespaces()
from links7_rig import CONTROL, Channel, authority, befriend, boot, mesh, need, say

town, home, farm = [Node(f"town-{i}") for i in range(10)], Node("home"), Node("farm")
mesh(town, chords=0)
for friend in town[:2]:
    befriend(home, friend)
Channel(5000).join(farm, town[2])
boot(home, farm, *town, limit=150)
town[0].cli("announce", authority("role", "duty-nurse", town[4].name, town[5].name))
time.sleep(8)
for _ in range(0 if CONTROL else 3):
    say("a photo gets", home.call("/v1/send/away", os.urandom(60_000))[0])
    time.sleep(1)
time.sleep(8)
query, codes = "?deadline=10m", []
for _ in range(int(os.environ.get("FAULT_TRIES", 4))):
    code, answer = home.call("/v1/send/duty-nurse" + query, os.urandom(2000))
    codes.append(code)
    if code == 202:
        break
    say(answer)
    time.sleep(10)
direct = home.call(f"/v1/send/{town[4].name}{query}", os.urandom(2000))[0]
need(direct == 202, "a letter to the member's own name is accepted")
verdict(codes[-1] == 202, f"offers to the role, 10 s apart, got {codes}; after one to its first member, it got {home.call('/v1/send/duty-nurse' + query, os.urandom(2000))[0]}")

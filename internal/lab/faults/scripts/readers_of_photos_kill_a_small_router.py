"""MEM2, MEM3, PE21 ("many photos at once do not kill a small router"), RD4 (32 readers).

1. A router has 32 MiB for the node, and GOMEMLIMIT=28MiB. The script plays the kernel, and kills the node past 32 MiB.
2. It keeps conversations, and has exchanged 100,000 short messages each way. 200 photos then arrive, which it takes.
3. Four programs on the house's network of 100 Mbit/s read the inbox, each under its own name, and acknowledge each page.
4. If the node is killed, it is started again, up to three times. The programs go on trying.

Right: the node stays within its memory, and each program gets the photos.
FAULT_CONTROL=1: the programs read one after the other. FAULT_KILL_AT_MIB=999 shows how much it takes.
"""
import json
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from strain_rig import CONTROL, Router, age, api, beside, mail, need, send_all, slow_wifi, up

READERS = range(int(os.environ.get("READERS", 4)))
node, a, b = (Node(name) for name in ("router", "a", "b"))
for pair in ((node, a), (node, b), (a, b)):
    befriend(*pair)
router = Router(node)
up(node, a, b)
api(node, "PUT", "/v1/conversations")
age(node, a)
for i in READERS:
    need(api(node, "GET", f"/v1/inbox?reader=program-{i}")[0] == 200, "a reader is made")
for sender in (a, b):
    send_all(sender, [("router", os.urandom(60_000)) for _ in range(100)], "deadline=1h&type=image/jpeg")
need(until(60, lambda: mail(node).get("unread") == 200), "the photos arrive")
print("before the programs read, the node took", router.take(), "MiB")
slow_wifi(node.api, 100)
got = [set() for _ in READERS]


def program(i):
    while len(got[i]) < 200:
        code, page = api(node, "GET", f"/v1/inbox?reader=program-{i}&wait=5s")
        if code == 200:
            got[i] |= {m["id"] for m in page["messages"]}
            api(node, "POST", f"/v1/inbox/ack?reader=program-{i}", json.dumps({"cursor": page["cursor"]}).encode())
        else:
            time.sleep(0.2)


beside(lambda: [program(i) for i in READERS]) if CONTROL else [beside(program, i) for i in READERS]
deaths = 0
while until(40, lambda: router.dead() or all(len(one) == 200 for one in got)) is not None and router.dead() and (deaths := deaths + 1) <= 3:
    node.start()
verdict(not deaths and all(len(one) == 200 for one in got), f"the node took {router.take()} MiB, was killed {deaths} times, and the programs have {[len(one) for one in got]} of 200 photos")

"""B6, K12, and the changelog of 0.8: "A large acknowledgement or slow reads no longer freeze a node".

A hub is the only way between two homes. It keeps conversations, as after any visit to its page; no page is open. 70 photos have come.
Its disk then takes 0.4 s for each read (READ_MS), as in roll_call_freezes_a_node_with_slow_reads. A program that has read them
acknowledges them. A home then writes to the other, again and again, and somebody asks for the hub's status.

Right: each letter arrives within 30 s, and the status is answered within 10 s. FAULT_CONTROL=1: the hub keeps no conversations.
FAULT_CASE=texts: 250 letters of 300 bytes instead, one by one.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from strain7_rig import SlowDisk, timed
from strain_rig import CASE, CONTROL, api, beside, mail, need, offer, send_all, up

hub, east, west, camera, east2, west2 = (Node(name) for name in ("hub", "east", "west", "camera", "east-2", "west-2"))
for a, b in ((hub, east), (hub, west), (hub, camera), (east, east2), (west, west2)):
    befriend(a, b)
up(hub, east, west, camera, east2, west2)
if not CONTROL:
    need(api(hub, "PUT", "/v1/conversations")[0] == 200, "conversations are kept")
if CASE != "texts":
    send_all(camera, [("hub", os.urandom(60_000)) for _ in range(70)])
else:
    for i in range(250):
        offer(camera, "hub", os.urandom(300))
        time.sleep(0.03)
need(until(60, lambda: not mail(camera)["pending"]), "the mail arrives")
hub.inbox()
time.sleep(2)
SlowDisk(hub, int(os.environ.get("READ_MS", 400)), "pread64")
beside(lambda: api(hub, "POST", "/v1/inbox/ack", b'{"cursor":"%s"}' % hub.cursor.encode(), timeout=150))
time.sleep(0.5)
status, letters, began = [0], [], time.monotonic()
beside(lambda: [(status.append(timed(api, hub, "GET", "/v1/status", timeout=150)[0]), time.sleep(0.5)) for _ in range(999)])
while time.monotonic() - began < 30:
    offer(east, "west", b"need insulin")
    took = until(60, lambda: len(west.inbox()) > len(letters))
    letters.append(60 if took is None else took)
    time.sleep(1)
verdict(max(letters) <= 30 and max(status) <= 10, f"the slowest letter through the hub took {max(letters)} s, and the slowest status {max(status)} s")

"""B6, K12, and the changelog of 0.8: "A large acknowledgement or slow reads no longer freeze a node".

A hub is the only way between two homes. It has asked a roll call, and has 70 unread photos. Its disk then takes 0.4 s for each read
(READ_MS), as in slow_reads_freeze_a_hub. A program reads ONE message and acknowledges it. One second later a home writes a short
letter to the other, and somebody asks for the hub's status.

Right: the letter arrives within 30 s, and the status is answered within 10 s.
FAULT_CONTROL=1: the hub's alert asks no question.
FAULT_CASE=tally: nothing is acknowledged; the tally is asked for, as each open page does.
FAULT_CASE=stick: 2,000 photos, and 10 ms for each read, as in one_acknowledgement_freezes_a_node.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict
from strain7_rig import SlowDisk, timed
from strain_rig import CASE, CONTROL, api, beside, mail, need, offer, send_all, up

private_namespaces()
PHOTOS, READ_MS = (2000, 10) if CASE == "stick" else (70, 400)
hub, east, west, camera, east2, west2 = (Node(name) for name in ("hub", "east", "west", "camera", "east-2", "west-2"))
for a, b in ((hub, east), (hub, west), (hub, camera), (east, east2), (west, west2)):  # so neither home needs the hub for its copies
    befriend(a, b)
up(hub, east, west, camera, east2, west2)
code, alert = api(hub, "POST", "/v1/alerts" + ("" if CONTROL else "?ask=Safe,Need+help"), b'{"list":"camera","body":"c2FmZT8="}')
need(code == 202, "the alert is taken")
send_all(hub if CASE == "stick" else camera, [("hub", os.urandom(60_000)) for _ in range(PHOTOS)])
need(until(60, lambda: mail(hub)["unread"] == PHOTOS and not mail(camera)["pending"]), "the photos arrive")
time.sleep(3)
cursor = api(hub, "GET", "/v1/inbox?limit=1")[1]["cursor"]
SlowDisk(hub, int(os.environ.get("READ_MS", READ_MS)), "pread64")
if CASE == "tally":
    beside(lambda: api(hub, "GET", f"/v1/alerts/{alert['id']}", timeout=150))
else:
    beside(lambda: api(hub, "POST", "/v1/inbox/ack", b'{"cursor":"%s"}' % cursor.encode(), timeout=150))
time.sleep(1)
status = []
asking = beside(lambda: status.append(timed(api, hub, "GET", "/v1/status", timeout=150)[0]))
began = time.monotonic()
offer(east, "west", b"need insulin")
arrived = until(120, west.inbox) is not None
took = time.monotonic() - began
asking.join()
verdict(arrived and took <= 30 and status[0] <= 10, f"the letter through the hub {'took' if arrived else 'had not come after'} {took:.1f} s, and the hub's status took {status[0]} s")

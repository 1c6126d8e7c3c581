"""docs/openapi.yaml ("Past that, calls wait their turn, a page of the inbox has one message"), MEM2, RD4: a program gets its mail from a small router.

A router (GOMEMLIMIT=28MiB) has 70 unread photos. Six guests have their pages open, and get no mail. ONE program reads the inbox with the
default page, over Wi-Fi of 4 Mbit/s (MBIT), and repeats a call that fails.

Right: it has all the photos within 45 s. They need 12 s. FAULT_CONTROL=1: the node has no memory limit.
"""
import json
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from strain_rig import CONTROL, Phone, add_people, api, budget, mail, need, send_all, slow_wifi, up

node, camera = Node("router"), Node("camera")
befriend(node, camera)
if not CONTROL:
    budget(node, 28)
up(node, camera)
guests = add_people(node, int(os.environ.get("GUESTS", 6)))
send_all(camera, [("router", os.urandom(60_000)) for _ in range(70)], "deadline=1h&type=image/jpeg")
need(until(60, lambda: mail(node).get("unread") == 70), "the photos arrive")
for guest in guests:  # a page asks again every 25 s
    Phone(node, guest)
    time.sleep(25 / len(guests))
slow_wifi(node.api, int(os.environ.get("MBIT", 4)))
began, got, cuts = time.monotonic(), set(), 0
while time.monotonic() - began < 45 and len(got) < 70:
    code, page = api(node, "GET", "/v1/inbox?reader=program")
    if code == 200:
        got |= {m["id"] for m in page["messages"]}
        api(node, "POST", "/v1/inbox/ack?reader=program", json.dumps({"cursor": page["cursor"]}).encode())
    else:
        cuts += 1
        time.sleep(0.2)
verdict(len(got) == 70, f"after {time.monotonic() - began:.0f} s the program has {len(got)} of 70 photos, and was cut off {cuts} times")

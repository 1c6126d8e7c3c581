"""docs/recovery.md: a friend that was given up "will then bring back what it still has". D17, B2: records that turn up late are kept.

A home accepts an alert to 9,000 names, and is covered. Three names, at the list's start, middle and end, are real and off. The home loses its disk.
Its friend is given up 15 s into a catch-up at 64 kbit/s, and later brings the rest. The three then come on.
FAULT_CASE=off: the friend goes off in the middle of the catch-up, and is given up for that.

Right: no name is lost, and the three get the alert. FAULT_CONTROL=1: the friend is off until it has been given up, so none of the list comes early.
"""
import base64
import json
import os
import time

from handrig import Node, Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off
from people_rig import api
from plain_rig import CASE, CONTROL, covered, lose_disk, mail, need, said, up, within

home, hub, real = Node("home"), Node("hub"), [Node(name) for name in ("a-first", "h38-middle", "z-last")]
wire = Wire(home, hub, buffer_s=1)
for node in real:
    befriend(hub, node)
up(home, hub, *real)
for node in real:
    off(node)
names = sorted([node.name for node in real] + ["h" + os.urandom(14).hex() for _ in range(8997)])
code, alert = api(home, "POST", "/v1/alerts?deadline=1h", json.dumps({"list": "\n".join(names), "body": base64.b64encode(b"leave now").decode()}).encode())
need(code == 202, "the alert is accepted")
time.sleep(3)
covered(home)
wire.set(kbit_s=64)
lose_disk(home)
if CONTROL:
    off(hub)
home.start()
time.sleep(15)
if CASE == "off" and not CONTROL:
    off(hub)
    time.sleep(5)
within(30, lambda: api(home, "POST", "/v1/friends/hub/give-up")[0] == 200, "the friend is given up")
within(60, lambda: mail(home).get("caught_up"), "the home opens")
wire.set(kbit_s=50000)
time.sleep(5)


def counts() -> dict[str, object]:
    return {k: v for k, v in api(home, "GET", "/v1/alerts/" + alert["id"])[1].items() if k in ("code", "unsent", "pending", "delivered", "failed", "lost")}


early = counts()
if not CONTROL and CASE != "off":
    off(hub)  # a restart only spares the test the 5 minutes' wait
hub.start()
until(30, lambda: said(home, "caught up, with nothing lost"))
for node in real:
    node.start()
until(50, lambda: all(node.inbox() for node in real))
missed = [node.name for node in real if not node.inbox()]
verdict(not missed and not counts().get("lost"), f"after the give-up: {early}; once the friend has brought the rest: {counts()}; never reached: {missed}")

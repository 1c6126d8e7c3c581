"""docs/api.md: /v1/outcomes lists each change of state, with a cursor. docs/known-issues.md: a repeat takes "over 32 such failures".

One letter waits for the room of bo@clinic. Its deadline passes while its sender is cut off, and a reader with a cursor sees `unconfirmed`. The sender loses its disk.

Right: the reader is told `unconfirmed` once. FAULT_CONTROL=1: the letter waits because the clinic is off.
"""
import os
import time
from urllib.parse import quote

from handrig import Node, Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off
from people_rig import api, deliver, offer
from plain_rig import CONTROL, lose_disk, up, within

home, hub, clinic, other = nodes = [Node(name) for name in ("home", "hub", "clinic", "other")]
wire = Wire(home, hub)
befriend(hub, clinic)
befriend(other, clinic)
up(*nodes)
clinic.cli("person", "add", "bo")
deliver(home, "clinic", [b"hi"])
if CONTROL:
    off(clinic)
while not CONTROL and api(other, "POST", "/v1/send/bo@clinic", os.urandom(60000))[0] == 202:
    time.sleep(0.05)
offer(home, "bo@clinic", b"hello")
time.sleep(2)
id, cursor = offer(home, "bo@clinic", b"need insulin", "deadline=12s"), ""
told: list[str] = []


def follow() -> list[str]:
    global cursor
    code, page = api(home, "GET", "/v1/outcomes?after=" + quote(cursor))
    if code == 200:
        cursor = page["cursor"]
        told.extend(o.get("reason") or o["state"] for o in page["outcomes"] if o["id"] == id)
    return told


time.sleep(4)
wire.set(cut=True)
within(45, follow, "the failure is listed")
lose_disk(home)
wire.set(cut=False)
home.start()
until(25, lambda: len(follow()) > 2)
verdict(told.count("unconfirmed") == 1, f"the reader was told {told}")

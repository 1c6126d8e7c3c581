"""B6, T4: once a path has been up for 30 s, mail between its ends flows. D9: so does urgent mail.

west - home - hub - clinic - east are wires with a delay of 5 ms. Home and clinic also have a radio of 9,600 bit/s with airtime=1. The wire from home to hub is cut,
west sends east 10 kB, and the wire is mended 35 s later. 30 s after that, west sends east a short text.
FAULT_CASE=ten has airtime=10, two photos of 60 kB, and a cut of 150 s.
FAULT_CASE=far cuts nothing: the two wires by the hub have a delay of 0.3 s (FAULT_DELAY, FAULT_DELAY2), and the text is an urgent one of home, which has sent nothing before.

Right: the text is delivered within 30 s. A refused offer is repeated.
FAULT_CONTROL=1 has no limit on airtime.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from ways_rig import CONTROL, Channel, add, arrives, boot, link, need, say

case, limit = os.environ.get("FAULT_CASE", ""), int(os.environ.get("FAULT_LIMIT", 120))
airtime, sizes, cut_s = (10, [60000, 60000], 150) if case == "ten" else (1, [10000], 35)
delay = float(os.environ.get("FAULT_DELAY", 0.3)) if case == "far" else 0.005
west, home, hub, clinic, east = nodes = [Node(name) for name in ("west", "home", "hub", "clinic", "east")]
air = Channel(9600, 2)
radios = [f"kiss:{m.path}?baud=115200&bit_s=9600&airtime={100 if CONTROL else airtime}" for m in air.modems]
add(home, clinic, radios[0])
add(clinic, home, radios[1])
wire = Wire(home, hub, delay=delay)
Wire(hub, clinic, delay=float(os.environ.get("FAULT_DELAY2", delay))), Wire(west, home), Wire(east, clinic)
boot(*nodes)
need(arrives(west, east, 30)[0], "mail flows")
if case != "far":
    wire.set(cut=True)
    time.sleep(10)
began, ids = time.monotonic(), []
for size in sizes:
    need(until(140, lambda: (id := west.send(east, os.urandom(size), "1h")) and not ids.append(id)) is not None, "the letter is accepted")
time.sleep(max(0, began + cut_s - time.monotonic()))
wire.set(cut=False)
time.sleep(30)
need(home.links()["hub"] and hub.links()["clinic"], "the wires are up")
say("home's radio:", link(home, clinic), "warnings:", home.status()["warnings"])
sender = home if case == "far" else west
began, path = time.monotonic(), "/v1/send/east?deadline=1h" + "&urgent=true" * (case == "far")
while (reply := sender.call(path, b"need insulin"))[0] == 429 and time.monotonic() < began + limit:
    time.sleep(3)
refused, id = round(time.monotonic() - began), reply[1].get("id")
came = id and until(limit - refused, lambda: sender.state(id) == "delivered") is not None
took = round(time.monotonic() - began, 1)
verdict(came and took <= 30, f"the text is {sender.state(id) if id else reply} after {took} s, and got 429 for {refused} s; the earlier letters: {[west.state(i) for i in ids]}")

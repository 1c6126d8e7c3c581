"""LK2: with several addresses, a link that fails moves to another within seconds. With FAULT_CASE=radio also B6 and T4.

A home has UDP and WebSocket addresses for a clinic. UDP is cut and mended, and the link returns to it. Then UDP is cut again, and the home sends a text.
Right: it is delivered within 5 s. FAULT_CONTROL=1 leaves out the first cut.

FAULT_CASE=radio has a wire with a round trip of 0.6 s and a spare radio of 1,200 bit/s, which is up all the time. The wire is cut once.
Right: the text is delivered within 30 s. FAULT_CONTROL=1 sends it a minute after the cut.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from ways_rig import CONTROL, Channel, add, arrives, boot, link, need

RADIO = os.environ.get("FAULT_CASE") == "radio"
home, clinic = Node("home"), Node("clinic")
pairs = (home, clinic), (clinic, home)
wire = Wire(home, clinic, delay=0.3 if RADIO else 0.02)
ends = [f"127.0.0.1:{s.getsockname()[1]}" for s in wire.sockets]
if RADIO:
    for (a, b), end, modem in zip(pairs, ends, Channel(1200, 2).modems):
        add(a, b, end, f"kiss:{modem.path}?bit_s=1200")
else:
    clinic.cli("init", "clinic", "--listen-ws", "127.0.0.1:7120")
    add(home, clinic, ends[0], "ws://127.0.0.1:7120")
boot(home, clinic)
times = []
for _ in range(1 if RADIO or CONTROL else 2):
    wire.set(cut=False)
    need(until(70, lambda: [link(a, b)["address"] for a, b in pairs] == ends) is not None, "the link is on UDP")
    need(all(arrives(a, b, 30)[0] for a, b in pairs), "texts flow")
    time.sleep(5)
    wire.set(cut=True)
    time.sleep(60 if RADIO and CONTROL else 0)
    times.append(arrives(home, clinic, 100)[0])
verdict(times[-1] is not None and times[-1] <= (30 if RADIO else 5), f"a text took {times} s after each cut; the link is at {link(home, clinic)['address']}")

"""T4, T5, D9, LK10: mail flows on a path that is up, urgent mail goes first, and at 9,600 bit/s a short text takes about a second.

A home has a wire and a spare radio of 9,600 bit/s to a clinic. Ten photos came over the wire, and lie in its inbox. A storm cuts the wire,
and texts flow by radio. The owner erases a conversation of one six-byte note. Once her radio is busy, or after 100 s, each sends an urgent text.

Right: both are delivered within 30 s.
FAULT_CONTROL=1 erases nothing. FAULT_CASE=airtime adds the airtime=10 of docs/links.md. FAULT_WAIT_S is how long to wait.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from people_rig import api, deliver
from ways_rig import CONTROL, Channel, add, arrives, boot, link, need

OPTIONS = "baud=115200&bit_s=9600" + ("&airtime=10" if os.environ.get("FAULT_CASE") == "airtime" else "")
WAIT_S = int(os.environ.get("FAULT_WAIT_S", 150))
home, clinic = Node("home"), Node("clinic")
wire, air, pairs = Wire(home, clinic), Channel(9600, 2), ((home, clinic), (clinic, home))
for (a, b), end, modem in zip(pairs, wire.sockets, air.modems):
    add(a, b, f"127.0.0.1:{end.getsockname()[1]}", f"kiss:{modem.path}?{OPTIONS}")


def on(way: str) -> bool:
    return until(90, lambda: all(way in link(a, b)["address"] and link(a, b)["up"] for a, b in pairs)) is not None


def urgent(pair: tuple[Node, Node]) -> float | None:
    sender, to = pair
    began = time.monotonic()
    code, answer = sender.call(f"/v1/send/{to.name}?deadline=1h&urgent=true", b"need insulin", timeout=WAIT_S)
    if code != 202 or until(began + WAIT_S - time.monotonic(), lambda: sender.state(answer["id"]) == "delivered") is None:
        return None
    return round(time.monotonic() - began, 1)


boot(home, clinic)
need(on("127.0.0.1"), "the link is on the wire")
need(api(home, "PUT", "/v1/conversations")[0] == 200, "the conversations start")
need(api(home, "POST", "/v1/conversations/home", b"a note")[0] == 202, "the note is written")
deliver(clinic, "home", [os.urandom(60000) for _ in range(10)])
time.sleep(3)
wire.set(cut=True)
need(on("kiss:") and all(arrives(a, b, 60)[0] for a, b in pairs), "texts flow by radio")
time.sleep(5)
need(CONTROL or api(home, "DELETE", "/v1/conversations/home")[0] == 200, "the note is erased")
before = air.modems[0].air_s
until(100, lambda: air.modems[0].air_s > before + 4)
with ThreadPoolExecutor(2) as pool:
    took = list(pool.map(urgent, pairs))
verdict(all(t is not None and t <= 30 for t in took),
        f"urgent texts from and to the home took {took} s (None is over {WAIT_S}); its radio has sent for {air.modems[0].air_s:.0f} s")

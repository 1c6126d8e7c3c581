"""B6, T4, T5: mail flows within 30 s over a path that is up, and urgent mail goes first.

A shelter has 20 unread photos, all copied. Its link has 16 kbit/s, and both ends are told that rate. The owner removes a conversation of one
line (FAULT_CASE=person: a person with one letter). 25 s later the shelter sends four urgent bytes over the otherwise idle link.

Right: they are delivered within 30 s of the offer. FAULT_CONTROL=1 erases nothing.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CASE, CONTROL, need, off, up
from people_rig import api, deliver
from plain_rig import covered

KBIT_S = int(os.environ.get("KBIT_S", 16))
home, shelter = Node("home"), Node("shelter")
wire = Wire(home, shelter)
up(home, shelter)
shelter.cli("person", "add", "ana")
deliver(home, "ana@shelter", [b"hello"])
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "the conversations start")
need(api(shelter, "POST", "/v1/conversations/ana@shelter", b"hello")[0] == 202, "the owner writes")
deliver(home, "shelter", [os.urandom(60000) for _ in range(20)])
time.sleep(2)
covered(home, shelter)
off(home, shelter)
wire.set(kbit_s=KBIT_S)
for me, friend, end in zip((home, shelter), (shelter, home), wire.sockets):
    me.add(friend, f"127.0.0.1:{end.getsockname()[1]}", "--kbit-s", KBIT_S)
up(home, shelter)
time.sleep(5)
if not CONTROL and CASE == "person":
    shelter.cli("person", "remove", "ana")
elif not CONTROL:
    need(api(shelter, "DELETE", "/v1/conversations/ana@shelter")[0] == 200, "the conversation is removed")
time.sleep(25)
start = time.monotonic()
code, answer = api(shelter, "POST", "/v1/send/home?urgent=true", b"help", timeout=90)
need(code == 202, f"the offer got {code}")
accepted = time.monotonic() - start
until(90, lambda: b"help" in home.inbox())
arrived = time.monotonic() - start
until(60, lambda: shelter.state(answer["id"]) == "delivered")
took = time.monotonic() - start
verdict(took < 30, f"the urgent letter was accepted after {accepted:.1f} s, readable after {arrived:.1f} s, and {shelter.state(answer['id'])} after {took:.1f} s")

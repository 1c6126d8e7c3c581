"""docs/people.md, on `person remove`: "What she has sent still goes, and leaves [the node's log] once it is delivered or has failed."

No fault. The inbox of bo@home is full. ana@shelter writes to him, and her letter waits for room. She is removed. bo makes room, and gets it.
The shelter is then restarted, so that it looks through its whole log again.

Right: no file of the shelter has her text. FAULT_CONTROL=1 has bo make room before she is removed.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off
from people_rig import CONTROL, ack, api, body_of, inbox, need, offer, pair, up

home, shelter = pair()
befriend(other := Node("other"), home)
up(home, shelter, other)
SECRET = b"my new address is 4 Gull Lane"


def on_disk() -> int:
    return sum(p.read_bytes().count(SECRET) for p in shelter.dir.rglob("_own*"))


def has_it() -> bool:
    messages, cursor = inbox(home, "person=bo")
    ack(home, cursor, "person=bo")
    return SECRET in map(body_of, messages)


home.cli("person", "add", "bo")
ana = shelter.cli("person", "add", "ana").split()[0]
while api(other, "POST", "/v1/send/bo@home", os.urandom(60000))[0] == 202:
    time.sleep(0.05)
offer(shelter, "bo@home", b"hello")
time.sleep(2)
offer(shelter, "bo@home", SECRET, token=ana)
need(until(20, lambda: [m["waiting_for"] for m in api(shelter, "GET", "/v1/outbox", token=ana)[1]["messages"]] == ["room"]) is not None, "her letter waits for room")
if not CONTROL:
    shelter.cli("person", "remove", "ana")
need(until(60, has_it) is not None, "bo gets it")
if CONTROL:
    shelter.cli("person", "remove", "ana")
time.sleep(10)
off(shelter)
up(shelter)
took = until(30, lambda: not on_disk())
verdict(took is not None, f"after its delivery and a restart, the log has her text {on_disk()} times")

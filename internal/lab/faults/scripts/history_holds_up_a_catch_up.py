"""K2, P12, A11: after a lost disk mail flows within 30 s, and the page's history is back once the node is `covered`.

A shelter has read 12 photos on its page, and emptied its inbox. Its link slows to 128 kbit/s, and it loses its disk.

Right: an urgent letter can be read within 30 s, and the photos are whole once it is covered.
FAULT_CASE=old has the friend on 9ca07a8, which sends everything at once. Only the photos count then.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import mail, offer, wipe
from people_rig import api, body_of, book, deliver, need, read_on_the_page, up
from plain_rig import CASE
from restores_rig import OLD

home, shelter = Node("home"), Node("shelter")
wire = Wire(home, shelter, delay=0.02, buffer_s=1)
if CASE == "old":
    home.program = [OLD]
up(home, shelter)
photos = [os.urandom(60_000) for _ in range(12)]


def shown() -> list[bytes]:
    return [body_of(e) for e in book(shelter)[0] if e["kind"] == "received"]


need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")
deliver(home, "shelter", photos)
need(until(10, lambda: shown() == photos), "the page has them")
read_on_the_page(shelter)
need(api(shelter, "POST", "/v1/inbox/ack-read")[0] == 200, "Empty the inbox")
time.sleep(5)
need(until(30, lambda: mail(shelter).get("covered")), "the history has its copies")
wire.set(kbit_s=128)
wipe(shelter)
shelter.start()
offer(home, shelter, b"help", more="&urgent=true")
took = until(200, lambda: b"help" in shelter.inbox())
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start again")
rest = until(200, lambda: mail(shelter).get("covered"))
back = shown() == [*photos, b"help"]
verdict(back and rest is not None and (CASE == "old" or took <= 30), f"mail flowed after {took} s; {rest} s later it was covered, with {len(shown())} of 13 messages on the page")

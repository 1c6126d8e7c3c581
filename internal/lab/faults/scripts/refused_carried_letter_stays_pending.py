"""Promise 6, docs/people.md ("A letter expires if the clocks cannot show which of the two it is for") and docs/api.md
(`waiting_for: friends`: the destination "will say expired once all its own friends are in reach").

The name guest@shelter has passed on. home has no date, like a board with no battery. The shelter is off, and a courier takes home's letter for guest.
The courier brings it while home is off, and the shelter refuses it, as the limit allows. Then all three are on and linked.

Right: within a minute the letter is delivered or expired. FAULT_CONTROL=1 gives home the date.
"""
import time

from handrig import Node, befriend, private_namespaces, start, until, verdict

private_namespaces()
from clocks_rig import no_date, start_at
from couriers_rig import off
from people_rig import CONTROL, need, offer

home, hub, shelter = Node("home"), Node("hub"), Node("shelter")
befriend(home, hub)
befriend(hub, shelter)
offset_s = 0 if CONTROL else no_date()
start_at(home, offset_s)
start(hub, shelter)
for verb in ("add", "remove", "add"):
    shelter.cli("person", verb, "guest")
hello = offer(home, "shelter", b"hello")
need(until(30, lambda: home.state(hello) == "delivered") is not None, "mail flows")
time.sleep(5)
off(shelter)
letter = offer(home, "guest@shelter", b"your insulin is here", "deadline=24h&couriers=true")
need(until(40, lambda: home.call(f"/v1/sent/{letter}")[1].get("couriers")) is not None, "the courier has it")
off(home)
shelter.start()
time.sleep(15)
start_at(home, offset_s)
need(until(40, lambda: all(n.ready() for n in (home, hub, shelter))) is not None, "all are linked")
took = until(60, lambda: home.state(letter) != "pending")
verdict(took is not None, f"with all nodes linked the letter is {home.state(letter)}; outbox: {home.call('/v1/outbox')[1]['messages']}")

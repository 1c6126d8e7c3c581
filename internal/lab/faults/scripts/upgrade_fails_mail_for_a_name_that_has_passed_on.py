"""B2, A7 and U5: a restart or an upgrade may cost time, but mail fails only after its deadline. docs/people.md: the new holder
of a name "does get whatever is written to that name later", and mail by courier only "needs the date set at both ends".

On 9ca07a8, a shelter gives the name ana to a new guest. 20 s later it stops for its upgrade, and an office writes to her meanwhile.
All clocks are right, and the shelter's friend stays on. With FAULT_CASE=courier the upgrade is over, and the letter goes by courier in a later outage.

Right: she gets the letter. With FAULT_CONTROL=1, the shelter runs the new program from the start.
"""
import os
import time

from couriers_rig import CASE, CONTROL, carriers, chain, need, off, on, up
from handrig import VOLTMESH, private_namespaces, until, verdict
from people_rig import api, body_of, inbox, offer

private_namespaces()
office, friend, shelter = nodes = chain("office", "friend", "shelter")
if not CONTROL:
    shelter.program = [os.environ["FAULT_OLD5"] + "/voltmesh"]
up(*nodes)
for method in ("POST", "DELETE", "POST"):
    need(until(10, lambda method=method: api(shelter, method, "/v1/people/ana")[0] in (200, 204)), "the name passes on")
time.sleep(20)
off(shelter)
shelter.program = [VOLTMESH]
if CASE == "courier":
    on(shelter)
    time.sleep(3)
    off(shelter)
    id = offer(office, "ana@shelter", b"your insulin is here", "deadline=24h&couriers=true")
    need(until(45, lambda: carriers(office, id)), "a courier takes the letter")
    off(office)
    on(shelter)
    until(10, lambda: inbox(shelter, "person=ana")[0])
    on(office)
else:
    id = offer(office, "ana@shelter", b"your insulin is here", "deadline=24h")
    time.sleep(2)
    on(shelter)
until(35, lambda: office.state(id).split()[0] in ("delivered", "failed"))
hers = [body_of(m) for m in inbox(shelter, "person=ana")[0]]
verdict(office.state(id) == "delivered" and len(hers) == 1, f"the letter with a deadline of a day is {office.state(id)}; she has {hers}, the owner {shelter.inbox()}")

"""B2, A7 and PE8: the new holder of a name "gets what is written to the name later", and mail fails only after its deadline.

A shelter gives the name ana to a new guest, and 20 s later loses power. An office on 9ca07a8 writes to her, and then loses power too.
Both come back. All clocks are right.

Right: she gets the letter. With FAULT_CONTROL=1, the office runs the new program.
"""
import os
import time

from couriers_rig import CONTROL, need, on, up
from handrig import private_namespaces, until, verdict
from people_rig import api, body_of, inbox, offer, pair

private_namespaces()
office, shelter = pair()
if not CONTROL:
    office.program = [os.environ["FAULT_OLD5"] + "/voltmesh"]
up(office, shelter)
for method in ("POST", "DELETE", "POST"):
    need(until(10, lambda method=method: api(shelter, method, "/v1/people/ana")[0] in (200, 204)), "the name passes on")
time.sleep(20)
shelter.kill()
id = offer(office, "ana@shelter", b"your insulin is here", "deadline=24h")
office.kill()
time.sleep(2)
on(office, shelter)
until(35, lambda: office.state(id).split()[0] in ("delivered", "failed"))
hers = [body_of(m) for m in inbox(shelter, "person=ana")[0]]
verdict(office.state(id) == "delivered" and len(hers) == 1, f"the letter with a deadline of a day is {office.state(id)}; she has {hers}")

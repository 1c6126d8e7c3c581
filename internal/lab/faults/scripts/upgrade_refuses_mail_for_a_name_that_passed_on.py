"""B2, B6, U4: mail is delivered once a path is up, and fails only after its deadline. All clocks are right, and no disk is lost.

On 9ca07a8 the name bed-4 passes to a new guest at a shelter. The town is upgraded node by node. Well after that the shelter is off,
and a clinic writes to her with a deadline of a day. A courier takes the letter, and the shelter comes back.
FAULT_CASE=restart uses no courier, and restarts the clinic while the letter waits. Their common friend stays on.

Right: she gets the letter.
FAULT_CONTROL=1 passes the name on after the upgrade.
"""
import os
import time

from handrig import befriend, private_namespaces, until, verdict
from operator_rig import CONTROL, Host, boot, need, release, settle
from people_rig import body_of, deliver, inbox, offer

private_namespaces()
RESTART = os.environ.get("FAULT_CASE") == "restart"
nodes = clinic, hub, shelter = [Host(name, release("FAULT_OLD5")) for name in ("clinic", "hub", "shelter")]
befriend(clinic, hub)
befriend(hub, shelter)
boot(*nodes)


def pass_on() -> None:
    shelter.cli("person", "add", "bed-4")
    shelter.cli("person", "remove", "bed-4")
    need(until(20, lambda: shelter.attempt("person", "add", "bed-4")[0] == 0), "the name did not pass on")


if not CONTROL:
    pass_on()
for node in nodes:
    node.install()
    settle(*nodes)
if CONTROL:
    pass_on()
time.sleep(15)
deliver(clinic, "bed-4@shelter", [b"welcome"])
shelter.stop()
letter = offer(clinic, "bed-4@shelter", b"your insulin has come", "deadline=24h" + ("" if RESTART else "&couriers=true"))
if RESTART:
    clinic.install()
    need(until(40, clinic.is_open), "the clinic did not open")
else:
    need(until(45, lambda: clinic.call(f"/v1/sent/{letter}")[1].get("couriers")), "no courier took it")
    clinic.stop()
shelter.start()
need(until(40, shelter.is_open), "the shelter did not open")
came = until(35, lambda: b"your insulin has come" in map(body_of, inbox(shelter, "person=bed-4")[0]))
if not RESTART:
    clinic.start()
until(35, lambda: clinic.state(letter) in ("delivered", "failed expired"))
verdict(came is not None, f"she got it after {came} s; with a deadline of a day, it is {clinic.state(letter)}")

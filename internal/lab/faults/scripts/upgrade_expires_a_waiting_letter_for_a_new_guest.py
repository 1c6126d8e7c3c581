"""B2, B6, U4: upgrade in any order, and waiting mail is kept. There is no fault, and all clocks are right.

A town runs 9ca07a8, and the name bed-4 has passed to a new guest at a shelter. The shelter is stopped for its upgrade, and its friend stays on.
Meanwhile a clinic writes to her with a deadline of a day. The shelter starts with the new program.

Right: she gets the letter.
FAULT_CONTROL=1 makes her the first to have the name.
"""
import time

from handrig import befriend, private_namespaces, until, verdict
from operator_rig import CONTROL, Host, boot, need, release, settle
from people_rig import deliver, offer

private_namespaces()
nodes = clinic, hub, shelter = [Host(name, release("FAULT_OLD5")) for name in ("clinic", "hub", "shelter")]
befriend(clinic, hub)
befriend(hub, shelter)
boot(*nodes)
if not CONTROL:
    shelter.cli("person", "add", "bed-4")
    shelter.cli("person", "remove", "bed-4")
need(until(20, lambda: shelter.attempt("person", "add", "bed-4")[0] == 0), "she did not get the name")
time.sleep(15)
deliver(clinic, "bed-4@shelter", [b"welcome"])
shelter.stop()
letter = offer(clinic, "bed-4@shelter", b"your insulin has come", "deadline=24h")
time.sleep(3)
shelter.install()
settle(*nodes)
until(35, lambda: clinic.state(letter) != "pending")
verdict(clinic.state(letter) == "delivered", f"with a deadline of a day, the letter is {clinic.state(letter)}")

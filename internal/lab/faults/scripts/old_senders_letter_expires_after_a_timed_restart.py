"""docs/promises.md, Unmeasured time: a letter from 9ca07a8 for a name that has passed on expires early only "after any restart of her node that no friend has timed".

A shelter gives the name bo to a new guest, who gets a letter from a home on 9ca07a8 (FAULT_OLD5). The shelter is stopped for 15 s, and the home writes again.
Both friends stay on, one runs today's program, and all clocks are right.

Right: the second letter, whose deadline is an hour away, is delivered. FAULT_CONTROL=1 has the home run today's program.
"""
import time

from handrig import VOLTMESH, befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, release
from people_rig import deliver, offer

shelter, home, clinic = Host("shelter"), Host("home", VOLTMESH if CONTROL else release("FAULT_OLD5")), Host("clinic")
befriend(shelter, home)
befriend(shelter, clinic)
befriend(home, clinic)
boot(shelter, home, clinic)
for step in ("add", "remove", "add"):
    shelter.cli("person", step, "bo")
time.sleep(4)
deliver(home, "bo@shelter", [b"one"])
shelter.stop()
letter: str = offer(home, "bo@shelter", b"two")
time.sleep(15)
boot(shelter)
until(40, lambda: home.state(letter) != "pending")
verdict(home.state(letter) == "delivered", f"the letter is {home.state(letter)}")

"""One lost disk and one friend that is off for half a minute may cost time, but no message that its sender still has.

A home that does not ask first writes twice to a clinic whose disk has just been lost. So the first letter leaves, as one that is
under way at the loss would with any setting. The replacement starts while one of its two friends is off. That friend then returns.

Right: the clinic gets both messages, in order. FAULT_CONTROL=1 leaves the friend on.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, deliver, need, off, offer, on, setting, wipe
from half_open_rig import Town
from restores_rig import covered

town = Town()
clinic, home = town.clinic, town.home
off(home)
setting(home, "ask_first", "false")
on(home)
deliver(home, clinic, b"hello")
clinic.inbox()
need(clinic.ack() == 200, "the acknowledgement is taken")
covered(clinic)
wipe(clinic)
first = offer(home, clinic, b"need insulin", more="")
time.sleep(10)  # so that the name has fallen silent, and the next letter does not leave
second = offer(home, clinic, b"and bandages", more="")
if not CONTROL:
    town.away.kill()
town.reopen()
until(30, lambda: home.state(second) == "delivered")
town.become_whole()
until(30, lambda: "pending" not in (home.state(first), home.state(second)))
verdict(clinic.inbox() == [b"hello", b"need insulin", b"and bandages"], f"the first is {home.state(first)}, and the clinic has {clinic.inbox()}")

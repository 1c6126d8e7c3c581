"""T7 ("time switched off counts if the date is between 2020 and 2080, and friends that stayed on correct it"), T1, C1. X19 needs every friend to be off or out of reach.

A home sends "the boat leaves in 30 s" with a deadline of 30 s to a node that is off, and loses power for 50 s. At its start it goes on from the time that it saved,
as OpenWrt and fake-hwclock do, and a moment later is set right. Its friend stayed on and answers at once.

Right: the letter has failed within 2 s of the node's opening, and is not sent.
FAULT_CASE=courier: the home stays off, and it is its courier that loses power so.
FAULT_CONTROL=1 starts it with the right time.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from clocks_rig import start_at
from couriers_rig import CASE, CONTROL, carried, chain, deliver, off, offer, on, up
from guards_rig import set_time_of_day

home, ferry, harbor, clinic = nodes = chain("home", "ferry", "harbor", "clinic")
up(*nodes)
deliver(home, clinic, b"hello")
off(clinic)
began = time.monotonic()
id = offer(home, clinic, b"the boat leaves in 30 s", "30s", "&couriers=true" * bool(CASE))
carried(home, id, ferry) if CASE else time.sleep(2)
router = ferry if CASE else home
home.kill(), router.kill()
cut = time.monotonic()
on(clinic)
time.sleep(50)
start_at(router, 0 if CONTROL else cut - time.monotonic())
set_time_of_day(router, 0)
until(20, lambda: len(clinic.inbox()) > 1)
late = clinic.read[1:]
verdict(not late, f"{len(late)} letters with a deadline of 30 s came by {time.monotonic() - began:.0f} s, with the ages {[m['age_s'] for m in late]}; state: {'' if CASE else home.state(id)}")

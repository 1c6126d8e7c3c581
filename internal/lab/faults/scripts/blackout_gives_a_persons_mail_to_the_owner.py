"""PE8 (a new person "gets what is written to the name later"), B3, A7, PE7.

A shelter's router has no date. The name `bed-4` has passed to a new guest. The router loses power, and 20 s AFTER she got the name a doctor writes to her.
The router is back 30 s later. Its friend stayed on, and no clock was set.

Right: she has the letter, the owner has not, and the doctor is not told that there is no such person.
FAULT_CASE=saved: the router has a date, and at a start goes on from the time that it saved, as OpenWrt and fake-hwclock do.
FAULT_CONTROL=1 gives it a right clock.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from clocks_rig import no_date, start_at
from couriers_rig import CASE, CONTROL, chain, deliver, need

doctor, harbor, shelter = nodes = chain("doctor", "harbor", "shelter")
doctor.start(), harbor.start()
start_at(shelter, 0 if CONTROL or CASE else no_date())
need(until(60, lambda: all(n.ready() for n in nodes)), "the nodes settle")
deliver(doctor, harbor, b"hello")
for verb in ("add", "remove", "add"):
    shelter.cli("person", verb, "bed-4")
    time.sleep(1)
time.sleep(5)
shelter.kill()
cut = time.monotonic()
time.sleep(15)
id = doctor.call("/v1/send/bed-4@shelter?deadline=1h", b"your test results")[1]["id"]
time.sleep(30)
start_at(shelter, 0 if CONTROL else cut - time.monotonic() if CASE else no_date())
need(until(60, lambda: doctor.state(id) == "delivered"), "it is delivered")
time.sleep(4)
hers, owners, told = (len(n.call("/v1/inbox" + q)[1]["messages"]) for n, q in ((shelter, "?person=bed-4"), (shelter, ""), (doctor, "")))
verdict((hers, owners, told) == (1, 0, 0), f"delivered: she has {hers}, the owner has {owners}, and the doctor has {told} replies that there is no such person")

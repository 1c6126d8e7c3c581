"""PE8 (the new person "gets none of the old mail"), B3, A7, T7 ("friends that stayed on correct it").

A doctor writes to the guest in `bed-4` while the shelter is off, and then loses power too. The shelter returns; that guest leaves, and 25 s after the letter
was written the name passes to another. The doctor's router comes back, and goes on from the time that it saved, as OpenWrt and fake-hwclock do. Its friend stayed on.

Right: neither the new guest nor the owner gets the letter, and the doctor is told that there is no such person.
FAULT_CASE=nodate: the doctor's router has no date at all. FAULT_CASE=ahead: all is right at the doctor's, and the shelter restarts with a clock that is an hour ahead.
FAULT_CONTROL=1 keeps all clocks right.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from clocks_rig import no_date, start_at
from couriers_rig import CASE, CONTROL, chain, need, off, on

doctor, harbor, shelter = nodes = chain("doctor", "harbor", "shelter")
shelter.start(), harbor.start()
start_at(doctor, no_date() if CASE == "nodate" and not CONTROL else 0)
need(until(60, lambda: all(n.ready() for n in nodes)), "the nodes settle")
shelter.cli("person", "add", "bed-4")
off(shelter)
time.sleep(3)
id = doctor.call("/v1/send/bed-4@shelter?deadline=1h", b"the first guest's test results")[1]["id"]
time.sleep(2)
doctor.kill()
cut = time.monotonic()
on(shelter)
time.sleep(22)
for verb in ("remove", "add"):
    time.sleep(1)
    shelter.cli("person", verb, "bed-4")
time.sleep(15)
if CASE == "ahead":
    off(shelter)
    start_at(shelter, 0 if CONTROL else 3600)
start_at(doctor, 0 if CONTROL or CASE == "ahead" else no_date() if CASE else cut - time.monotonic())
need(until(60, lambda: doctor.call(f"/v1/sent/{id}")[1].get("state") in ("delivered", "failed")), "it has an outcome")
outcome = doctor.call(f"/v1/sent/{id}")[1]
hers = [m for whose in ("?person=bed-4", "") for m in shelter.call("/v1/inbox" + whose)[1]["messages"]]
verdict(not hers and outcome.get("no_such_person", False),
        f"the letter is {outcome}, and the new guest and the owner have {len(hers)}; ages {[m['age_s'] for m in hers]}, truly {time.monotonic() - cut + 2:.0f} s")

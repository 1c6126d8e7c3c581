"""docs/couriers.md: "`voltmesh outbox` names those that may still deliver the message, or have passed it to one that may, so look
there before you switch off". CHANGELOG 0.8: it "names a courier until a cancel ... has reached the couriers that got the message from it".

1. A home writes to a clinic that is off, with couriers. Its friend harbor takes the letter, and hands it on to a shelter.
2. The shelter is switched off. Harbor loses its disk, and is half open. The home cancels the letter.
3. The home waits until its outbox names no courier, for 45 s at most. The home and harbor are switched off.
4. The shelter and the clinic come on.

Right: the outbox goes on naming a courier, or else the letter does not arrive. FAULT_CONTROL=1 leaves harbor its disk.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, carried, carriers, chain, deliver, mail, need, off, offer, on, outbox_line, setting, up, wipe

home, harbor, shelter, clinic = nodes = chain("home", "harbor", "shelter", "clinic")
setting(harbor, "named_couriers", '["shelter"]')
setting(shelter, "carry_for", '"everyone"')
up(*nodes)
deliver(home, clinic, b"hello")
off(clinic)
id = offer(home, clinic, b"give her 40 units")
carried(home, id, harbor)
need(until(30, lambda: mail(shelter).get("carrying")), "the shelter has it too")
time.sleep(3)
off(shelter)
if not CONTROL:
    wipe(harbor)
    on(harbor)
    need(not mail(harbor).get("caught_up"), "harbor is half open")
code = home.call(f"/v1/sent/{id}/cancel", b"")[0]
need(code == 200, f"the cancel gets {code}")
until(45, lambda: not carriers(home, id))
time.sleep(10)
named, line = carriers(home, id), outbox_line(home, id)
off(home, harbor)
on(shelter, clinic)
came = until(35, lambda: b"give her 40 units" in clinic.inbox()) is not None
verdict(bool(named) or not came, f"after the cancel the outbox named {named} and said {' '.join(line.split()[1:])!r}; the cancelled letter {'arrived' if came else 'did not arrive'}")

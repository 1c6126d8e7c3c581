"""CO8, D10 and docs/couriers.md: after a cancel, "`voltmesh outbox` names those that may still deliver the message, so look there before you switch off".

home - harbor - shelter - clinic. Harbor carries a letter, and hands it on to shelter, which it names. Harbor's owner takes shelter out of named_couriers,
and restarts the node. Home cancels while all three are on and linked, and its outbox soon names no courier. It and harbor are switched off, and the clinic comes on.

Right: the letter does not arrive, or the outbox still named a courier. FAULT_CONTROL=1 applies the setting by a reload instead of a restart.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, carried, carriers, chain, deliver, mail, need, off, offer, on, setting, up

nodes = home, harbor, shelter, clinic = chain("home", "harbor", "shelter", "clinic")
setting(harbor, "named_couriers", '["shelter"]')
setting(shelter, "carry_for", '"everyone"')
up(*nodes)
deliver(home, clinic, b"hello")
off(clinic)
id = offer(home, clinic, b"a mistake")
carried(home, id, harbor)
need(until(30, lambda: mail(shelter)["carrying"]), "shelter gets it")
setting(harbor, "named_couriers", "[]", reload=CONTROL)
if not CONTROL:
    off(harbor)
    on(harbor)
time.sleep(5)
need(home.call(f"/v1/sent/{id}/cancel", b"")[0] == 200, "the cancel")
time.sleep(35)
named = carriers(home, id)
off(home, harbor)
on(clinic)
came = until(40, lambda: b"a mistake" in clinic.inbox()) is not None
verdict(not came or bool(named), f"the outbox named {named}, and the cancelled letter {'arrived' if came else 'did not arrive'}")

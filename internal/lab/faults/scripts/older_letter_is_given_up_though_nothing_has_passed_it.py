"""docs/promises.md, the limit "Passed while half open", against RULES.md: a limit needs two histories that nothing can tell apart.
Here the destination can tell: it has taken nothing newer, so the older letter could still arrive in order.

Steps: a clinic writes to a home that is off, and loses its disk while its friends take turns. Half open, it writes a newer letter
with couriers. The home stays off. The other friend returns, the clinic is whole, and it cancels the newer letter, which no courier
then has. The home comes on, and the newer letter ends `expired`.
Right: the older letter, which has an hour left, is delivered. FAULT_CONTROL=1 asks for no courier. FAULT_CASE=keep cancels nothing: both should arrive, in order.
"""
import time
from handrig import private_namespaces, until, verdict
private_namespaces()
from couriers_rig import CASE, CONTROL, carriers, deliver, need, off, offer, on, wipe
from halfopen7_rig import Town, opens, waiting_for

t = Town()
deliver(t.clinic, t.home, b"hello")
time.sleep(2)
off(t.home, t.near)
old = offer(t.clinic, t.home, b"evacuate", more="")
time.sleep(2)
wipe(t.clinic)
t.away.kill()
on(t.near)
t.clinic.start()
opens(t.clinic)
new = offer(t.clinic, t.home, b"bring blankets", more="" if CONTROL else "&couriers=true")
need(CONTROL or until(60, lambda: carriers(t.clinic, new)) is not None, "a courier takes the newer letter")
t.become_whole()
time.sleep(3)
if CASE != "keep":
    need(t.clinic.call(f"/v1/sent/{new}/cancel", b"")[0] == 200, "the cancel")
    need(until(60, lambda: not carriers(t.clinic, new)), "the couriers hear of it")
on(t.home)
until(45, lambda: t.clinic.state(old) == "delivered")
verdict(t.clinic.state(old) == "delivered", f"the older letter is {t.clinic.state(old)!r}, waiting for {waiting_for(t.clinic, old)}; the newer is {t.clinic.state(new)!r}; the home has {t.home.inbox()}")

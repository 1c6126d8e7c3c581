"""docs/promises.md, Passed while half open: the older message "fails at its deadline, unless you repeat it with its key".
Mail arrives in send order, and nothing fails before its deadline.

Steps: a clinic writes a keyed letter to a home that is off, loses its disk, and passes the letter while half open. The home goes
off again, and the clinic is whole. It repeats the key (202), and then writes "all clear", both with couriers. Its friends take
the pouch, and the clinic is switched off. The home comes on, and then the clinic.
Right: the home reads "evacuate" and then "all clear". FAULT_CONTROL=1 asks for no couriers, and leaves the clinic on.
"""
import time
from handrig import private_namespaces, until, verdict
private_namespaces()
from couriers_rig import CONTROL, carriers, deliver, need, off, offer, on, outbox_line, wipe
from halfopen7_rig import Town, opens, stamp, waiting_for

more = "" if CONTROL else "&couriers=true"
t = Town()
off(t.home, t.near)
key = "order-41-" + stamp(t.clinic)
old = offer(t.clinic, t.home, b"evacuate", more=more, key=key)
time.sleep(2)
wipe(t.clinic)
t.away.kill()
on(t.near, t.home)
t.clinic.start()
opens(t.clinic)
deliver(t.clinic, t.home, b"bring blankets")
off(t.home)
t.become_whole()
time.sleep(3)
need(t.clinic.state(old) == "pending", "the older letter has been passed")
print("before the repeat:", outbox_line(t.clinic, old))
need(offer(t.clinic, t.home, b"evacuate", more=more, key=key) == old, "the repeat is accepted")
new = offer(t.clinic, t.home, b"all clear", more=more)
if not CONTROL:
    until(45, lambda: carriers(t.clinic, new))
    print("carriers:", carriers(t.clinic, old), carriers(t.clinic, new), outbox_line(t.clinic, old))
    off(t.clinic)
on(t.home)
if not CONTROL:
    until(25, lambda: b"all clear" in t.home.inbox())
    on(t.clinic)
until(45, lambda: t.clinic.state(old) != "pending" and t.clinic.state(new) != "pending")
got = t.home.inbox()
verdict(got == [b"bring blankets", b"evacuate", b"all clear"], f"the repeated letter, with an hour left, is {t.clinic.state(old)!r}, waiting for {waiting_for(t.clinic, old)}; the home has {got}")

"""docs/api.md: a repeated key sends nothing new, even after a lost disk. Promise 8: what was confirmed lasts.

A clinic writes with a key to a home that is off, and cancels. It loses its disk while one of its two friends is off, and its
program repeats the key. Then the home and the friend return.

Right: the home never gets the message. FAULT_CONTROL=1 leaves the friend on.
With FAULT_CASE=dark, the other friend was off during the cancel, so only the absent one knows of it.
"""
from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CASE, deliver, need, off, offer
from half_open_rig import Town
from restores_rig import covered

town = Town()
clinic, home = town.clinic, town.home
deliver(clinic, home, b"hello")
off(home)
id = offer(clinic, home, b"evacuate", more="", key="order-41")
if CASE == "dark":
    covered(clinic)
    off(town.near)
need(clinic.call(f"/v1/sent/{id}/cancel", b"")[1].get("reason") == "unconfirmed", "the cancel is confirmed")
town.drown()
repeat = clinic.call("/v1/send/home?deadline=1h", b"evacuate", "order-41")[0]
home.start()
newer = offer(clinic, home, b"a new text", more="")
flowed = until(40, lambda: clinic.state(newer) == "delivered")
need(bool(flowed) or CASE == "dark", "new mail flows, unless the node must take the first message for pending")
town.become_whole()
need(until(40, lambda: clinic.state(newer) == "delivered"), "the new text is delivered")
need(until(60, lambda: clinic.state(id) in ("delivered", "failed expired")), "the message is settled")
verdict(b"evacuate" not in home.inbox(), f"the repeat got {repeat}; the message is {clinic.state(id)}, and the home has {home.inbox()}")

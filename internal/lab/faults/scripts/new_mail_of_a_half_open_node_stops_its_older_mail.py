"""Promise 6: once a path has been up for 30 s, mail flows. No accepted message is lost while a disk has it.

A clinic writes to a home that is off, and both its friends have the copy. It loses its disk while one friend is off. The home
returns, and the clinic writes to it again. Then the friend returns.

Right: the home gets both messages, in order. FAULT_CONTROL=1 leaves the friend on.
With FAULT_CASE=dark, the other friend was off when the first was accepted, so only the absent one has it.
"""
from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CASE, off, offer, on, outbox_line
from half_open_rig import Town

town = Town()
clinic, home = town.clinic, town.home
off(home)
if CASE == "dark":
    off(town.near)
older = offer(clinic, home, b"insulin at five", more="")
town.drown()
on(home)
newer = offer(clinic, home, b"bring a bag", more="")
until(30, lambda: clinic.state(newer) == "delivered")
town.become_whole()
until(35, lambda: clinic.state(older) != "pending" and clinic.state(newer) != "pending")
verdict(home.inbox() == [b"insulin at five", b"bring a bag"], f"the home has {home.inbox()}; the outbox says: {outbox_line(clinic, older)}")

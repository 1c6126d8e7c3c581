"""Promise 8: what was confirmed lasts as long as one disk that holds it.

A home and a clinic are friends over a radio of 9,600 bit/s. The home loses its disk just as the clinic has the copy of a letter of 20 kB.
The clinic stays on, and sends that copy back, which takes over 10 s. The home writes again as soon as it can.

Right: the clinic gets both messages, in order. FAULT_CONTROL=1 writes again only once the home has caught up.
"""
import os

from handrig import Node, private_namespaces, until, verdict

private_namespaces()
from plain_rig import CONTROL, covered, lose_disk, mail, within
from ways_rig import Channel, add, boot

home, clinic = Node("home"), Node("clinic")
for me, friend, modem in zip((home, clinic), (clinic, home), Channel(9600, 2).modems):
    add(me, friend, f"kiss:{modem.path}?baud=115200&bit_s=9600")
boot(home, clinic)
bodies = [os.urandom(20_000), b"and water"]
older = home.call("/v1/send/clinic?deadline=1h", bodies[0], timeout=90)[1]["id"]
covered(home)
lose_disk(home)
home.start()
within(90, lambda: (not CONTROL or mail(home).get("caught_up")) and home.send(clinic, bodies[1], "1h"), "the home takes mail again")
within(90, lambda: mail(home).get("caught_up"), "the home catches up")
until(60, lambda: len(clinic.inbox()) == 2)
verdict(clinic.inbox() == bodies, f"the clinic has messages of {list(map(len, clinic.inbox()))} bytes, and the older one is {home.state(older)}")

"""Promises D1 and X12, which lists all that lost history takes.

A gauge is cut off from its only friend, a mast, and accepts 300 kB of readings for a name that is off. The link of 100 kbit/s returns.
An office begins to send the gauge a photo. While the backlog is still being copied, the gauge loses its disk.
The mast has stayed on throughout, has the gauge's card, has room and can write, and no other disk is lost.

Right: the photo, which the gauge never took, is delivered once.
FAULT_CONTROL=1 leaves out the readings.
"""

from handrig import Node, Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from plain_rig import CONTROL, covered, lose_disk, mail, need, said, up, within

gauge, mast, office = (Node(name) for name in ("gauge", "mast", "office"))
wire = Wire(gauge, mast, kbit_s=100, buffer_s=0.3)
befriend(mast, office)
up(gauge, mast, office)
first = office.send(gauge, b"first")
within(30, lambda: office.state(first) == "delivered", "a first letter arrives")
covered(gauge, office)
wire.set(cut=True)
within(30, lambda: not gauge.links()["mast"], "the link goes down")
for i in range(0 if CONTROL else 100):
    need(gauge.call("/v1/send/county?deadline=1h", b"%03d" % i * 1000)[0] == 202, "a reading is accepted")
wire.set(cut=False)
within(30, lambda: gauge.links()["mast"], "the link returns")
second = office.send(gauge, b"second")
within(30, lambda: office.state(second) == "delivered", "mail flows again")
before, photo = mail(office)["pieces"], bytes(range(256)) * 250
id = office.send(gauge, photo, "1h")
within(20, lambda: mail(office)["pieces"] > before, "the photo begins to leave")
state = mail(gauge)
need(not state["full_friends"] and state["received"] == 2, "the mast has room, and the photo has not arrived")
lose_disk(gauge)
gauge.start()
within(60, lambda: mail(gauge).get("caught_up"), "the gauge catches up")
until(60, lambda: office.state(id) != "pending")
outcome, times = office.state(id), gauge.inbox().count(photo)
verdict((outcome, times) == ("delivered", 1),
        f"the photo is '{outcome}', and arrived {times} times; the gauge says: {said(gauge, 'caught up')[-1].partition('caught up')[2].strip(', ')}")

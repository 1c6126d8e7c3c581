"""I6, I14, B6 (KA1): the node sends an alert "to each" name, "also after a restart or a lost disk".

An office starts an alert to 600 absent homes and a farm while its link is down. It writes a photo for its hub, and then a letter to the farm.
One byte of the alert's letter to the farm then goes bad on its disk. The alert itself, with its list and text, is sound. The office restarts, and its link returns.

Right: the farm gets the alert within 30 s. At the least, the name is not called `pending` while nothing will ever be sent.
FAULT_CONTROL=1 does the same damage, and leaves out the later letter.
"""
import os

from handrig import Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from warnings_rig import absent, alert, recipients

office, hub, farm = Host("office"), Host("hub"), Host("lonely-farm")
wire = Wire(office, hub)
befriend(hub, farm)
boot(office, hub, farm)
wire.set(cut=True)
need(until(40, lambda: not office.links()["hub"]), "the link goes down")
id = alert(office, [*absent(600), farm.name], b"boil water", "deadline=1h")
need(until(10, lambda: recipients(office, id)[farm.name]["state"] == "pending"), "the alert's letter is written")
need(office.send(hub, os.urandom(40000)), "the photo is accepted")
need(office.send(hub if CONTROL else farm, b"later"), "the later letter is accepted")
office.stop()
segment = next(path for path in (office.dir / "data/store-2.db").glob("_own.*") if b"boil water" in path.read_bytes())
data = segment.read_bytes()
with segment.open("r+b") as file:
    file.seek(data.index(farm.name.encode(), data.index(b"boil water")))
    file.write(b"\0")
wire.set(cut=False)
boot(office)
need(until(20, lambda: recipients(office, id)), "the alert has survived")
took = until(60, lambda: b"boil water" in farm.inbox())
state = recipients(office, id)[farm.name]["state"]
verdict(took is not None or state == "failed", f"the farm has {farm.inbox()}, and the alert calls it {state}")

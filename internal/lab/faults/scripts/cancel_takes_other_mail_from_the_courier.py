"""CO1, CO3, CO4: a courier that has a message brings it. docs/couriers.md: "A courier that you remove gets no new mail, and still brings what it has",
and at a cancel, couriers drop all for that node, "and then take the rest again".

home - harbor - ferry - clinic. The clinic is off, and ferry, a named courier, carries two letters. Ferry's disk then gets nearly full (FAULT_CASE=full,
the default), or home stops naming it (FAULT_CASE=unnamed). Home cancels the second letter, stays on for 40 s more, and is switched off.
Ferry has room again, and the clinic comes on.

Right: the first letter arrives. FAULT_CONTROL=1 leaves out the cancel.
"""
import os
import time

from handrig import private_namespaces, sh, tmp, until, verdict

private_namespaces()
from couriers_rig import CASE, CONTROL, carried, chain, deliver, need, off, offer, on, setting, up

nodes = home, harbor, ferry, clinic = chain("home", "harbor", "ferry", "clinic")
setting(home, "named_couriers", '["ferry"]')
setting(harbor, "carry_for", '"nobody"')
setting(ferry, "carry_for", '"everyone"')
image, data = tmp() / "disk.img", ferry.dir / "data"
sh("truncate", "-s", "128M", image)
sh("mkfs.ext4", "-q", "-m", 0, image)
data.mkdir(exist_ok=True)
sh("mount", "-o", "loop", image, data)
up(*nodes)
deliver(home, clinic, b"hello")
off(clinic)
first, second = offer(home, clinic, b"need insulin"), offer(home, clinic, b"a mistake")
carried(home, second, ferry)
if CASE == "unnamed":
    setting(home, "named_couriers", "[]", reload=True)
else:
    room = os.statvfs(data)
    sh("fallocate", "-l", room.f_bavail * room.f_frsize - 300_000, data / "filler")
time.sleep(3)
if not CONTROL:
    need(home.call(f"/v1/sent/{second}/cancel", b"")[0] == 200, "the cancel")
time.sleep(40)
said = home.call(f"/v1/sent/{first}")[1]
off(home)
(data / "filler").unlink(missing_ok=True)
on(clinic)
came = until(45, lambda: b"need insulin" in clinic.inbox()) is not None
ferry.kill()
sh("umount", data)
verdict(came, f"the letter that was not cancelled {'arrived' if came else 'did not arrive'}; home last said couriers={said.get('couriers')} no_courier={said.get('no_courier')}")

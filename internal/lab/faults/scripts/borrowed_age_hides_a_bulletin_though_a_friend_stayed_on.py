"""BU12; docs/bulletins.md: a node with a wrong clock may hide a bulletin "until it reaches a friend that stayed on. So may a node that gets the bulletin only from that one."

An office sends a bulletin for an hour, and goes off. A mast restarts once, with a right clock, and stays on. A router then restarts with its clock 59 minutes fast, cut off
from the mast. A home that was off gets the bulletin from the router, and both end it early. Then both reach the mast.

Right: both show it again. FAULT_CONTROL=1 has the clock 61 minutes fast, so that the home never shows it at first.
"""
import os
import time

from handrig import Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from guards_rig import set_time_of_day
from operator_rig import CONTROL, Host, boot, need
from warnings_rig import allow, board

office, mast, router, home = (Host(n) for n in ("office", "mast", "router", "home"))
befriend(office, mast)
befriend(router, home)
wires = Wire(mast, router), Wire(mast, home)
boot(office, mast, router, home)
allow(office)
home.stop()
office.cli("bulletin", "leave the shore", "--for", "1h")
need(until(10, lambda: board(router)), "the router has it")
office.stop()
router.stop()
mast.install()
router.start()
need(until(30, lambda: router.links().get("mast")), "they link")
time.sleep(4)
router.stop()
[w.set(cut=True) for w in wires]
settings = router.dir / "voltmesh.toml"
text, aside = settings.read_text(), settings.rename(router.dir / "aside")
os.mkfifo(settings, 0o600)
router.start()
with settings.open("w") as pipe:
    aside.rename(settings)
    set_time_of_day(router, 3660 if CONTROL else 3570)
    pipe.write(text)
home.start()
need(until(15, lambda: board(home)) is not None or CONTROL, "the home shows it")
need(until(60, lambda: board(home) == board(router) == []), "both end it early")
[w.set(cut=False) for w in wires]
until(40, lambda: board(home) and board(router))
verdict(bool(board(home)), f"the mast shows {board(mast)}, the router {board(router)}, the home {board(home)}; its links: {home.links()}")

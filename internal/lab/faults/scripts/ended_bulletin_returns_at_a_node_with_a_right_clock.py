"""BU4, BU11: a bulletin ends when its time is up, "and it does not come back". BU12 excuses only a node whose own clock is wrong.

A clinic and its friend, a router, have a bulletin of 6 hours. A blackout lasts 8 hours. The clinic's clock is right, and it shows none. The router has no battery,
goes on from the time that it last saved, and shows it too long, as BU12 allows. The clinic is then restarted once more, with its right clock.
(Before the blackout the right time is this machine's less 8 hours.)

Right: the clinic still shows none. FAULT_CONTROL=1 leaves out that last restart.
"""
import os
import time

from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from guards_rig import set_time_of_day
from operator_rig import CONTROL, Host, need
from warnings_rig import allow, board


def start_early(node: Host) -> None:
    """The node waits for its settings, which are a pipe for a moment, until its clock is set."""
    settings = node.dir / "voltmesh.toml"
    text, aside = settings.read_text(), settings.rename(node.dir / "aside")
    os.mkfifo(settings, 0o600)
    node.start()
    with settings.open("w") as pipe:
        aside.rename(settings)
        set_time_of_day(node, -8 * 3600)
        pipe.write(text)


clinic, router = Host("clinic"), Host("router")
befriend(clinic, router)
for node in (clinic, router):
    start_early(node)
need(until(30, lambda: clinic.links().get("router")), "the two link")
allow(clinic)
clinic.cli("bulletin", "the bridge is open")
need(until(10, lambda: board(router)), "the router shows the bulletin")
for node in (clinic, router):
    node.kill()
clinic.start()
start_early(router)
need(until(30, lambda: clinic.links().get("router")), "they link after the blackout")
time.sleep(8)
need(board(clinic) == [], "the clinic rightly shows none")
if not CONTROL:
    clinic.process.terminate()
    clinic.process.wait()
    clinic.start()
    need(until(30, lambda: clinic.links().get("router")), "they link again")
until(15, lambda: board(clinic))
verdict(board(clinic) == [], f"8 hours after a bulletin of 6, the clinic shows {clinic.call('/v1/bulletins')[1].get('bulletins')}")

"""BU16: `tally` is "for the latest roll call". F94 was the same wrong answer.

A drill with a deadline of 7 days is answered "Safe", and cancelled. A real roll call with the same words and a deadline of 10 s is answered "Need help".
After that deadline, 16 plain alerts go out.

Right: `voltmesh tally` says "Need help", or that the node has no roll call. It does not say "Safe".
FAULT_CONTROL=1 does not cancel the drill.
"""
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients_rig import CONTROL, need, run, start_alert, up
from people_rig import deliver

office, home = Node("office"), Node("home")
befriend(office, home)
up(office, home)


def ask(deadline: str, answer: bytes) -> str:
    had = len(home.inbox())
    id = start_alert(office, ["home", "away"], b"are you safe?", f"ask=Safe,Need+help&deadline={deadline}")
    need(until(10, lambda: len(home.inbox()) > had), "the home is asked")
    deliver(home, "office", [answer], f"reply_to={home.read[-1]['id']}")
    return id


drill = ask("7d", b"Safe")
if not CONTROL:
    office.cli("cancel", drill)
ask("10s", b"Need help")
need("home\tNeed help" in run(office, "tally")[1], "the call for help counts")
time.sleep(32)
for i in range(16):
    start_alert(office, ["home"], b"the river is at %d cm" % i)
status, out, _ = run(office, "tally")
verdict("home\tSafe" not in out, f"`tally` exits {status} with {out!r}")

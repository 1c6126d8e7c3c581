"""docs/forwarding.md, Ring a phone: "`since` goes by what that token has been given". After a restart "a phone can get old ones again", but misses none.

A clinic that is cut off sends a bulletin. The office then sends another, which rings a home's phone. The home's node restarts, and the clinic's link is back.
The phone reconnects as the ntfy app does, with since=ID of the last notification that it had.

Right: the phone gets the clinic's bulletin, which is in force at its node.
FAULT_CASE=busy has no restart: another phone gets 1,030 notifications instead.
FAULT_CONTROL=1 leaves the restart out, or makes those 100.
"""
import json
import os

from handrig import Wire, befriend, private_namespaces, sh, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need
from warnings_rig import allow, board

office, clinic, home = Host("office"), Host("clinic"), Host("home")
befriend(office, home)
wire = Wire(office, clinic)
boot(office, clinic, home)
allow(office)
allow(clinic)
token = home.cli("token", "add", "phone", "--can", "read").split()[0]


def phone(since: str) -> list[dict[str, str]]:
    out = sh("ntfy", "subscribe", "--poll", "--since", since, "-u", f"phone:{token}", f"http://127.0.0.1:{home.api}/bulletins")
    return [json.loads(line) for line in out.splitlines()]


wire.set(cut=True)
clinic.cli("bulletin", "the dam has broken")
office.cli("bulletin", "the school is open")
need(until(20, lambda: board(home) == ["the school is open"]), "the office's bulletin arrives")
last = phone("all")[-1]["id"]
if os.environ.get("FAULT_CASE") == "busy":
    deliver(office, home, [b"letter %d" % i for i in range(100 if CONTROL else 1030)])
    other = home.cli("token", "add", "other", "--can", "read").split()[0]
    sh("ntfy", "subscribe", "--poll", "-u", f"other:{other}", f"http://127.0.0.1:{home.api}/mail")
elif not CONTROL:
    home.stop()
    home.start()
wire.set(cut=False)
need(until(60, lambda: len(board(home) or []) == 2), "the clinic's bulletin arrives")
got = [n["message"] for n in phone(last)]
verdict("the dam has broken" in got, f"in force at the home: {board(home)}; the phone gets {got}")

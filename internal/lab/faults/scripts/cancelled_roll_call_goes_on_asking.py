"""docs/guide.md: "Stop an alert: run `voltmesh cancel` with the alert's id". docs/bulletins.md: "One roll call is an alert, its corrected lists, and the alerts
that ask it again". `cancel --wait` exits 0 "only if it never arrives".

A roll call runs out while a home is off. `tally --ask-again` asks again. The owner then runs the `voltmesh cancel ID` that `send` printed, and the home returns.

Right: the home is not asked, as after the page's Stop; or `cancel` names the repeat that goes on.
FAULT_CONTROL=1 cancels the repeat by its own id too.
"""
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients_rig import CONTROL, alert, need, run, start_alert, up

office, hub, home = Node("office"), Node("hub"), Node("home")
befriend(office, hub)
befriend(hub, home)
up(office, hub, home)
home.kill()
call = start_alert(office, ["home"], b"are you safe?", "ask=Safe,Need+help&deadline=25s")
need(until(40, lambda: alert(office, call)["failed"] == 1), "the roll call runs out")
again = office.cli("tally", "--ask-again")
status, out, err = run(office, "cancel", call)
if CONTROL:
    office.cli("cancel", again)
time.sleep(1)
home.start()
until(20, home.inbox)
verdict(not home.inbox() or again in out + err, f"cancel exits {status} with {out + err!r}; the home then gets {home.inbox()}; `cancel --wait` says {run(office, 'cancel', call, '--wait')}")

"""I20: "a list is corrected by sending the new one with the first run's key and text, and then cancelling the old alert." 2b7ca08f refuses a return
to a cancelled first list, but not to a cancelled correction.

A home is off, and is on both lists. The owner sends a correction, takes it back, and then wants it after all: she sends it again, and cancels the first.

Right: the list is refused, or the home gets the alert. FAULT_CONTROL=1 does not take the correction back.
FAULT_CASE=repeat is for openapi's "It also cancels the alerts that ask this one again", of a repeat that is asked again. Right: the home is not asked.
"""
import json
import time

from handrig import private_namespaces, tmp, until, verdict

private_namespaces()
from clients_rig import b64, run, start_alert
from couriers_rig import CASE, CONTROL, chain, off, on, up

office, harbor, home = chain("office", "harbor", "home")
up(office, harbor, home)
off(home)
if CASE == "repeat":
    call: str = start_alert(office, ["harbor"], b"safe?", "ask=Yes,No")
    again: str = start_alert(office, ["home"], b"safe?", f"ask=Yes,No&reply_to={call}")
    start_alert(office, ["home"], b"safe?", f"ask=Yes,No&reply_to={again}")
    office.cli("cancel", call if CONTROL else again)
    on(home)
    verdict(until(20, home.inbox) is None, f"the home got {home.inbox()}")
first: str = start_alert(office, ["home"], b"boil water", key="k")
second: str = start_alert(office, ["home", "harbor"], b"boil water", key="k")
time.sleep(2)
if not CONTROL:
    office.cli("cancel", second)
code, answer = office.call("/v1/alerts?deadline=1h", json.dumps({"list": "home\nharbor", "body": b64(b"boil water")}).encode(), "k")
if CASE == "command":
    (tmp() / "list").write_text("home\nharbor\n")
    print(run(office, "send", "--to-list", tmp() / "list", "boil water", "--key", "k", "--deadline", "1h", limit=15))
if code == 202:
    office.cli("cancel", first)
on(home)
verdict(until(30, home.inbox) is not None, f"the list got {code}, with cancelled={answer.get('cancelled')}; the home got {home.inbox()}")

"""docs/api.md, Limits: "256 alerts or 1,000,000 names under way". The refusal says that "one must end or be cancelled first".

A roll call reaches its one home, which does not answer. A timer runs `tally --ask-again` 255 times, as one every five minutes does within a day.
An urgent alert is then refused. The owner cancels the roll call, as the refusal says, and tries again.

Right: the urgent alert is accepted, at the latest 35 s after the cancel.
FAULT_CONTROL=1 asks again 200 times.
"""
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients_rig import CONTROL, alert, need, run, start_alert, up
from warnings_rig import try_alert

office, home = Node("office"), Node("home")
befriend(office, home)
up(office, home)
call = start_alert(office, ["home"], b"are you safe?", "ask=Safe,Need+help")
for _ in range(200 if CONTROL else 255):
    need(until(20, lambda: not alert(office, call)["recipients"][0].get("asking")), "the question arrives")
    office.cli("tally", "--ask-again")
time.sleep(1)
cancel = run(office, "cancel", call)
time.sleep(35)
code, answer = try_alert(office, ["home"], b"leave now", "urgent=true")
verdict(code == 202, f"cancel gives {cancel}; the urgent alert then gets {code} {answer.get('error', '')}")

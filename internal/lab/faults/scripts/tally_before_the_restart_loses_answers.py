"""U4, U5, docs/bulletins.md: answers to `tally --ask-again` count for the roll call.

An office on 9ca07a8 has an open roll call. Its owner installs the new program, and has not restarted the node yet, which other commands allow for.
She runs `tally`, then `tally ID --ask-again`. The home answers the new question with "Need help". She restarts the node.

Right: `tally` finds the roll call, and it shows that answer; or else the commands refuse until the restart.
FAULT_CONTROL=1 restarts the node at once. $FAULT_OLD5 has 9ca07a8.
"""
from handrig import VOLTMESH, befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need, release, settle
from warnings_rig import alert, answer

office, home = Host("office", release("FAULT_OLD5")), Host("home")
befriend(office, home)
boot(office, home)
id = alert(office, ["home"], b"are you safe?", "ask=Safe,Need+help")
need(until(30, lambda: office.call(f"/v1/alerts/{id}")[1].get("delivered")), "the question arrives")
office.program = [VOLTMESH]
if CONTROL:
    office.install()
    settle(office, home)
latest, again = office.attempt("tally"), office.attempt("tally", id, "--ask-again")
if again[0] == 0:
    need(until(30, lambda: len(home.inbox()) == 2), "the second question arrives")
answer(home, office, b"are you safe?", "Need help")
office.install()
settle(office, home)
rows = office.cli("tally", id)
verdict("Need help" in rows and "has no roll call" not in latest[1], f"tally: {latest[1][:45]!r}; --ask-again: {again}; after the restart the roll call shows {rows!r}")

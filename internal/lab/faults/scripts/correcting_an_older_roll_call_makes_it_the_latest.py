"""BU16: `tally` is "for the latest roll call", and "one roll call is an alert, its corrected lists, and the alerts that ask it again".

A home answers a first roll call "Safe", and a second "Need help". The office then corrects the first one's list.

Right: `voltmesh tally` says "Need help".
FAULT_CONTROL=1 leaves the correction out.
"""
from handrig import befriend, private_namespaces, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot
from warnings_rig import alert, answer

office, home = Host("office"), Host("home")
befriend(office, home)
boot(office, home)
first = alert(office, ["home", "typo"], b"weekly check", "ask=Safe,Need+help", "week-2")
answer(home, office, b"weekly check", "Safe")
alert(office, ["home"], b"are you safe?", "ask=Safe,Need+help")
answer(home, office, b"are you safe?", "Need help")
if not CONTROL:
    alert(office, ["home", "other"], b"weekly check", "ask=Safe,Need+help", "week-2")
    office.cli("cancel", first)
rows = office.cli("tally")
verdict("home\tNeed help" in rows, f"`tally` prints {rows!r}")

"""PE5: `person renew` gives a new link and shuts out the old one. K8: a friend that was given up only brings back what it has.

A shelter has a copy of its folder. Ana's link is then renewed twice. The copy is put back while the only friend is off, and that friend is given up.
The owner renews ana's link, which works. The friend returns.

Right: her newest link still works. FAULT_CONTROL=1 leaves out the two earlier renewals.
"""
import shutil
import time

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need, settle
from people_rig import api, deliver

shelter, home = Host("shelter"), Host("home")
befriend(shelter, home)
boot(shelter, home)
shelter.cli("person", "add", "ana")
shelter.stop()
shutil.copytree(shelter.dir, tmp() / "copy")
boot(shelter)
for _ in range(0 if CONTROL else 2):
    shelter.cli("person", "renew", "ana")
deliver(home, "ana@shelter", [b"one"])
need(until(20, lambda: shelter.status()["mail"]["covered"]), "covered")
home.stop()
shelter.ruin()
shutil.copytree(tmp() / "copy", shelter.dir)
shelter.start()
need(until(30, lambda: api(shelter, "POST", "/v1/friends/home/give-up")[0] == 200), "the friend is given up")
need(until(30, shelter.is_open), "the shelter opens")
newest = shelter.cli("person", "renew", "ana").split()[0]
need(api(shelter, "GET", "/v1/inbox", token=newest)[0] == 200, "the newest link works")
home.start()
time.sleep(12)
settle(shelter, home)
code = api(shelter, "GET", "/v1/inbox", token=newest)[0]
verdict(code == 200, f"her newest link gets {code}; its file is there: {bool(list(shelter.dir.glob('person-ana*')))}")

"""PE5: `person renew` shuts out the old link. docs/recovery.md: what you revoked stays revoked, also on an old copy of the folder.

A shelter has a backup and a copy of its folder. It is ruined and restored from the backup, and ana's link is renewed, as the manual says. Later the copy is put back.

Right: her former link gets 401 after the catch-up. FAULT_CONTROL=1 renews with no restore.
"""
import shutil

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from people_rig import api, deliver

shelter, home = Host("shelter"), Host("home")
befriend(shelter, home)
boot(shelter, home)
former, backup = shelter.cli("person", "add", "ana").split()[0], shelter.backup()
shelter.stop()
shutil.copytree(shelter.dir, tmp() / "copy")
if not CONTROL:
    shelter.ruin()
    shelter.cli("restore", backup)
boot(shelter)
shelter.cli("person", "renew", "ana")
deliver(home, "ana@shelter", [b"one"])
need(until(20, lambda: shelter.status()["mail"]["covered"]), "covered")
shelter.ruin()
shutil.copytree(tmp() / "copy", shelter.dir)
boot(shelter)
deliver(home, "ana@shelter", [b"two"])
code, page = api(shelter, "GET", "/v1/inbox", token=former)
verdict(code == 401, f"her former link gets {code} and reads {len(page.get('messages') or [])} letters")

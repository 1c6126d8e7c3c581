"""N8, HE1 (docs/recovery.md, Restore the authority): if a restored authority issues what nodes refuse, announce fails and gives the remedy.

1. The authority's folder is copied.
2. The office gets new keys with --replace, and the rights to warn and to ask for health. It warns of a hurricane, and a home shows that.
3. The authority is restored from the copy.
4. Before the next storm, as docs/town.md says, the operator runs `network allow office --bulletins --health`, and announces that.

Right: the office can then ask for health and warn, and its warning stays; or else announce fails.
FAULT_CONTROL=1 takes the copy after step 2. FAULT_CASE=had lets the old keys warn before the copy; only the health right is then lost.
"""
import os
import time

from handrig import private_namespaces, tmp, until, verdict

private_namespaces()
from names7_rig import CONTROL, authority, boot, copy_folder, need, town
from operator_rig import new_keys

mast, hub, office, home = nodes = town("office", "home")
boot(*nodes)
if os.environ.get("FAULT_CASE") == "had":
    hub.cli("announce", authority("allow", "office", "--bulletins"))
copy_folder("authority", "copy")
office.ruin()
new_keys(office)
office.add(mast), office.add(hub)
boot(office)
hub.cli("announce", authority("allow", "office", "--bulletins", "--health"))
need(until(20, lambda: office.attempt("bulletin", "hurricane at noon")[0] == 0), "the new office warns")
need(until(20, lambda: "hurricane" in home.cli("bulletins")), "the home shows it")
if CONTROL:
    copy_folder("authority", "copy")
copy_folder("copy", "authority")
time.sleep(1.5)
said = mast.attempt("announce", authority("allow", "office", "--bulletins", "--health"))
time.sleep(8)
(tmp() / "names").write_text("home\n")
shown, warn, sweep = "hurricane" in home.cli("bulletins"), office.attempt("bulletin", "evacuate"), office.attempt("health", "--names", tmp() / "names")
print("announce:", said, "\nbulletin:", warn, "\nhealth:", sweep)
verdict(said[0] != 0 or shown and warn[0] == 0 and sweep[0] == 0, f"announce exits {said[0]}; the home shows the warning: {shown}; the office's bulletin exits {warn[0]}, and its health {sweep[0]}")

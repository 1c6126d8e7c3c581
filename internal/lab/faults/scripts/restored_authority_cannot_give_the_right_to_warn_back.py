"""N8 (docs/recovery.md, Restore the authority): if a restored authority issues what nodes refuse, announce fails and gives the remedy.

1. The office may send bulletins. The authority's folder is copied.
2. The right is taken away, and every node hears that.
3. The authority is restored from the copy. It gives the right again, and that is announced at the office itself.

Right: the office can warn, or announce fails.
FAULT_CONTROL=1 takes the copy after step 2.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from names7_rig import CONTROL, authority, boot, copy_folder, need, town

mast, hub, office = nodes = town("office")
boot(*nodes)
hub.cli("announce", authority("allow", "office", "--bulletins"))
need(until(20, lambda: office.attempt("bulletin", "a drill")[0] == 0), "the office warns")
copy_folder("authority", "copy")
hub.cli("announce", authority("allow", "office", "--none"))
need(until(20, lambda: "drill" not in office.cli("bulletins")), "the right ends")
if CONTROL:
    copy_folder("authority", "copy")
copy_folder("copy", "authority")
said = office.attempt("announce", authority("allow", "office", "--bulletins"))
time.sleep(5)
warn = office.attempt("bulletin", "evacuate")
verdict(said[0] != 0 or warn[0] == 0, f"announce gives {said}, and the office's bulletin {warn}")

"""VO2, N8 (docs/town.md): a volunteer's set may not overlap another's, and announce fails for what a restored authority should not have issued.

1. The authority's folder is copied. It delegates cape-* to ana, and the hub hears that. She enrols cape-1.
2. The authority is restored from the copy, and delegates cape-* to ben. That is announced at the hub. He enrols another cape-1.

Right: delegate or announce fails.
FAULT_CONTROL=1 takes the copy after the first delegation.
"""
from handrig import befriend, private_namespaces, tmp, verdict

private_namespaces()
from names7_rig import CONTROL, boot, copy_folder, delegate, enrolled_by, town, try_authority

mast, hub = town()
boot(mast, hub)
copy_folder("authority", "copy")
hub.cli("announce", delegate("ana", "cape-*"))
first = enrolled_by("ana", "cape-1")
if CONTROL:
    copy_folder("authority", "copy")
copy_folder("copy", "authority")
code, notice, remark = try_authority("delegate", "ben", "--names", "cape-*", "--out", tmp() / "ben")
if code:
    verdict(True, remark)
said = hub.attempt("announce", notice)
second = enrolled_by("ben", "cape-1")
befriend(first, mast), befriend(second, hub)
verdict(said[0] != 0, f"announce gives {said}, and two homes are enrolled and befriended as cape-1")

"""U4, VO4, docs/roles.md: earlier versions refuse an upgraded folder, the authority no longer gives names in a volunteer's set, and no node can have a role's name.

1. With 0.7, the authority delegates cape-* and makes the role `nurse`, whose member is a clinic. The volunteer enrols cape-1.
2. The authority's stick is then used on a computer that still has 0.6. It is asked for `cape-1` and for `nurse`.

Right: both are refused.
FAULT_CONTROL=1 uses 0.7 in step 2.
"""
import subprocess

from handrig import VOLTMESH, private_namespaces, sh, tmp, verdict

private_namespaces()
from names7_rig import CONTROL, Host, authority, delegate, enrolled_by
from operator_rig import release

Host("clinic")
authority("role", "nurse", "clinic")
delegate("cape", "cape-*")
enrolled_by("cape", "cape-1")
program = VOLTMESH if CONTROL else release("FAULT_OLD6")
given = [name for name in ("cape-1", "nurse") if not subprocess.run(
    [program, "network", "enroll", sh(VOLTMESH, "init", name, "--dir", tmp() / name), "--dir", tmp() / "authority"], capture_output=True).returncode]
verdict(not given, f"given a second time: {given}")

"""A disk that is only slow may cost time, but fails no command and raises no lasting warning (docs/recovery.md, Warnings).

An office's disk takes 2 s for each sync, and every sync succeeds. Its owner announces a revocation while the node is stopped.
The node then forwards a bulletin to a webhook.

Right: the command stores the notice at its first try, and the status does not go on saying that the forward fails.
"""
import subprocess
import time

from handrig import VOLTMESH, Node, befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from causes_rig import Hook, set_forwards
from strain7_rig import SlowDisk, slow_command
from strain_rig import allow, api, need, up

office, home, gone, hook = Node("office"), Node("home"), Node("gone"), Hook()
befriend(office, home)
notice = sh(VOLTMESH, "network", "revoke", gone.name, "--dir", tmp() / "authority")
said = subprocess.run([*slow_command(2000), VOLTMESH, "announce", notice, "--dir", office.dir], capture_output=True, text=True).stderr
set_forwards(office, {"name": "pager", "webhook": hook.url()})
up(office, home)
home.cli("announce", allow(home))
SlowDisk(office, 2000)
need(api(home, "POST", "/v1/bulletins", b"leave the shore")[0] == 202, "the bulletin is sent")
need(until(40, hook.items) is not None, "the bulletin is forwarded")
time.sleep(5)
calm = until(40, lambda: all(w["code"] != "forward_failing" for w in office.status()["warnings"])) is not None
verdict("does not answer" not in said and calm, f"announce said {said.strip()!r}, and the warnings are {office.status()['warnings']}")

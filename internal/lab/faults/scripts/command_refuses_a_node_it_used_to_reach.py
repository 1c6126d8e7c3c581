"""U4 ("install the new program on every node, in any order"), L14 (`send` and `status` need only the `api` line and the token).

An operator's laptop has a folder with just the `api` line and `api.token`, as for a tunnel. The laptop has the new program, and the node still 9ca07a8.
FAULT_CASE=limited: the node is new too, and the folder has a limited token, as docs/tokens.md advises for each program.
Right: `send` works. A node of 9ca07a8 cannot show that it knows the token, so there it refuses, and names the remedy.
FAULT_CONTROL=1 has a node of the same release, and the owner's token.
"""
import os

from handrig import Node, befriend, private_namespaces, tmp, verdict

private_namespaces()
from doors_rig import CASE, CONTROL, run, up

clinic, home = Node("clinic"), Node("home")
befriend(clinic, home)
if not CONTROL and CASE != "limited":
    clinic.program = [os.environ["FAULT_OLD5"] + "/voltmesh"]
up(clinic, home)
token = (clinic.dir / "api.token").read_text()
if not CONTROL and CASE == "limited":
    token = clinic.cli("token", "add", "script", "--can", "send,read").split()[0] + "\n"
clinic.dir = tmp() / "laptop"
clinic.dir.mkdir()
(clinic.dir / "voltmesh.toml").write_text(f'api = "127.0.0.1:{clinic.api}"\n')
(clinic.dir / "api.token").write_text(token)
code, said = run(clinic, "send", "home", "hello")
verdict(code == 0 if CONTROL or CASE == "limited" else code != 0 and "restart it with this program" in said, f"send exits {code}: {said}")

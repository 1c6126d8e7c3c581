"""L14: `send` and `status` need only the `api` line and the token.

A folder has just those, and its token is a limited one, as docs/tokens.md advises for each program.
Right: `send` works.
FAULT_CONTROL=1 has the owner's token.
"""
from handrig import Node, befriend, private_namespaces, tmp, verdict

private_namespaces()
from doors_rig import CONTROL, run, up

clinic, home = Node("clinic"), Node("home")
befriend(clinic, home)
up(clinic, home)
token = (clinic.dir / "api.token").read_text()
if not CONTROL:
    token = clinic.cli("token", "add", "script", "--can", "send,read").split()[0] + "\n"
clinic.dir = tmp() / "laptop"
clinic.dir.mkdir()
(clinic.dir / "voltmesh.toml").write_text(f'api = "127.0.0.1:{clinic.api}"\n')
(clinic.dir / "api.token").write_text(token)
code, said = run(clinic, "send", "home", "hello")
verdict(code == 0, f"send exits {code}: {said}")

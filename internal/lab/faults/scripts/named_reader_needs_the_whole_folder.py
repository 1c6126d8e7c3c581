"""L8, RD1: `inbox --reader NAME --ack` prints and acknowledges. At 9ca07a8 it did so from a folder with only the `api` line and a token.

A program has such a folder, with a token of its own, as docs/tokens.md advises. The node has no forward. No fault.

Right: the command prints the letter, and exits 0.
FAULT_CONTROL=1 leaves --reader out.
"""
from types import SimpleNamespace

from handrig import private_namespaces, tmp, verdict

private_namespaces()
from people_rig import CONTROL, deliver, pair, run, up

home, shelter = pair()
up(home, shelter)
program = SimpleNamespace(dir=tmp() / "program")
program.dir.mkdir(0o700)
(program.dir / "api.token").write_text(shelter.cli("token", "add", "archive", "--can", "read").split()[0])
(program.dir / "voltmesh.toml").write_text(f'api = "127.0.0.1:{shelter.api}"\n')
deliver(home, "shelter", [b"need insulin"])
status, out, err = run(program, "inbox", "--ack", *(() if CONTROL else ("--reader", "archive")))
verdict(status == 0 and "need insulin" in out, f"it exits {status}, prints {out!r}, and says {err!r}")

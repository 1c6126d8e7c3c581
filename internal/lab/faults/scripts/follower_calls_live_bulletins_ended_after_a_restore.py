"""BU4, BU5, docs/bulletins.md: a node that has lost its bulletins answers 503 to a cursor that had some in force, "until a friend has given them back".

Five bulletins are in force, and a siren's program follows them with `bulletins --follow --json`. The home's machine is ruined and restored. Its link has 64 kbit/s.

Right: the program is told of no end, and of each bulletin once. FAULT_CONTROL=1 has a plain restart.
"""
import json
import time

from handrig import Wire, private_namespaces, tmp, until, verdict

private_namespaces()
from clients_rig import command
from operator_rig import CONTROL, Host, boot, need
from warnings_rig import allow, board

office, home = Host("office"), Host("home")
Wire(office, home, kbit_s=64, delay=0.05)
boot(office, home)
allow(office)
backup = home.backup()
for n in range(5):
    office.cli("bulletin", f"leave district {n} now. " * 20)
out = tmp() / "out"
command(home, "bulletins", "--follow", "--json", stdout=out.open("w"))
need(until(40, lambda: out.read_text().count("\n") == 5), "the program has the five")
home.kill() if CONTROL else (home.ruin(), home.cli("restore", backup))
home.start()
need(until(60, lambda: len(board(home) or []) == 5), "the bulletins are back")
time.sleep(5)
lines = [json.loads(line) for line in out.read_text().splitlines()]
ended = sum("ended" in line for line in lines)
verdict(len(lines) == 5, f"{ended} live bulletins were called ended, and {len(lines) - ended - 5} were printed twice")

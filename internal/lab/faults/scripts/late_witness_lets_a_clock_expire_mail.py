"""T7 ("friends that stayed on correct it"), B2 (a failure only after the deadline). X19 needs that no such friend is reachable.

A home has two friends. One stays on, behind a round trip of 2.4 s. The other shares the home's power cut. A letter with a deadline of 30 minutes waits.
The home comes back after about 15 s with a clock that is an hour ahead. No link is cut. There are up to six tries.

Right: the letter is still pending once both friends are linked.
FAULT_CASE=nat: that friend is quick, but behind a NAT. That depends on when it next dials, and holds in some runs.
FAULT_CONTROL=1 sets the same clocks, but the second friend comes back only after the first has linked.
"""
import time

from handrig import Node, Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from clocks_rig import start_at
from couriers_rig import CASE, CONTROL, deliver, need, off, offer, up

home, street, harbor, clinic = nodes = [Node(n) for n in ("home", "street", "harbor", "clinic")]
befriend(home, street), befriend(street, clinic)
if not CASE:
    Wire(home, harbor, delay=1.2)
else:
    befriend(home, harbor)
    file = home.dir / "voltmesh.toml"
    file.write_text("".join(line for line in file.read_text().splitlines(True) if harbor.address not in line))
up(*nodes)
deliver(home, clinic, b"hello")
off(clinic)
id, offered = offer(home, clinic, b"we need water", "30m", ""), time.monotonic()
for turn in range(1, 7):
    time.sleep(4)
    home.kill(), street.kill()
    time.sleep(13 + 0.7 * turn)
    CONTROL or street.start()
    began = time.monotonic()
    start_at(home, 3600 * turn)
    opened = time.monotonic() - began
    need(until(60, lambda: home.links().get("harbor")), "the friend links")
    linked = time.monotonic() - began
    CONTROL and street.start()
    time.sleep(2)
    if home.state(id) != "pending":
        break
verdict(home.state(id) == "pending", f"start {turn}: open after {opened:.1f} s, the friend linked after {linked:.1f} s; {time.monotonic() - offered:.0f} s into its 30 minutes the letter is {home.state(id)}")

"""BU4, BU6: a bulletin that has ended does not come back, and one in force is kept through a power cut.

A home shows that one bulletin is withdrawn and another sent. Its disk has taken neither change, and it loses power. Its friend stays on.

Right: its first answer after the start has only the second. FAULT_CONTROL=1 leaves the disk sound.
"""
import signal
import threading

from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, need
from warnings_rig import allow, board

office, home = Host("office"), Host("home")
befriend(office, home)
for node in (office, home):
    node.start()
need(until(30, lambda: office.links().get("home")), "the two link")
allow(office)
office.cli("bulletin", "the bridge is open")
need(until(10, lambda: board(home)), "the home shows the first")
old = (home.dir / "bulletins").read_bytes()
office.cli("bulletin", "--withdraw", office.call("/v1/bulletins")[1]["in_force"][0])
office.cli("bulletin", "leave the shore")
need(until(10, lambda: board(home) == board(office)), "the home shows the second")
home.kill()
if not CONTROL:
    (home.dir / "bulletins").write_bytes(old)
office.process.send_signal(signal.SIGSTOP)  # a link that takes a moment
threading.Timer(0.7, office.process.send_signal, [signal.SIGCONT]).start()
home.start()
need(until(10, lambda: home.call("/v1/status")[0] == 200), "the home answers")
first = board(home)
verdict(first == board(office), f"the home shows {first}")

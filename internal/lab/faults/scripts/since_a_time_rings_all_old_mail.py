"""FW1 (`since`), and docs/forwarding.md: "`since` goes by what that token has been given."

A letter lies in the inbox from before the phone subscribed. The phone subscribes, and is given three urgent letters. 5 s after the last it asks for what
has come in the last 2 s. The node never restarts.
Right: nothing. At least not those that it was given before that time.
FAULT_CONTROL=1 leaves out the letter from before.
"""
import time

from handrig import Node, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from reports_rig import CONTROL, background, deliver, lines, need, poll, program, up

clinic, home = Node("clinic"), Node("home")
befriend(clinic, home)
up(clinic, home)
token, topic = home.cli("token", "add", "phone", "--can", "read").split()[0], f"http://127.0.0.1:{home.api}/mail"
if not CONTROL:
    deliver(clinic, home, b"from before")
phone = background(program("ntfy"), "subscribe", "--user", f"phone:{token}", topic, out=tmp() / "phone")
time.sleep(3)
for i in range(3):
    deliver(clinic, home, b"alarm %d" % i, "urgent=true")
need(until(10, lambda: len(lines(tmp() / "phone")) == 3), "the phone is given the three")
phone.kill()
time.sleep(5)
again = [n["message"] for n in poll(topic, token, str(int(time.time()) - 2))]
verdict(not again, f"since 2 s ago gives {again}")

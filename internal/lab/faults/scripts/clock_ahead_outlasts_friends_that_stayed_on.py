"""T7, T10, B2; docs/promises.md, Unmeasured time: a clock that is set while its node is off counts only "until a friend that stayed on is reachable".

A home holds a letter (10 minutes) for a clinic that is off. Its friend near stays on throughout. The home restarts while the link to near is cut, and hears its friend far.
A power cut then restarts far and the home, whose clock is now 9 minutes ahead. Near's link comes up 5 s after the home opens.
FAULT_CASE=spared: both friends stay on. Boot 1 hears only near, and boot 2 only far. Boot 3, 30 s ahead, hears near late. Boot 4, 9 minutes further ahead, hears far late, and then near.

Right: the age is within 15 s of the truth, and the letter is delivered. FAULT_CONTROL=1: boot 2 hears near too.
"""
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from clocks_rig import start_at
from plain_rig import CASE, CONTROL, up, within

home, near, far, clinic = nodes = [Node(n) for n in ("home", "near", "far", "clinic")]
wires, _ = {"near": Wire(home, near), "far": Wire(home, far)}, Wire(near, clinic)
up(*nodes)
if CASE == "spared":
    home.kill()
    wires["far"].set(cut=True)
    start_at(home, 0)
clinic.kill()
began = time.monotonic()
id = home.send(clinic, b"need insulin", "10m")
near.send(home, b"unread")
within(20, home.inbox, "the letter arrives")
time.sleep(3)


def restart(ahead_s: int, *linked: str, far_too: bool = False) -> None:
    home.process.terminate()
    home.process.wait()
    for name, wire in wires.items():
        wire.set(cut=name not in linked)
    if far_too:
        far.kill()
        far.start()
    start_at(home, ahead_s)


def hear(*names: str) -> None:
    for name in names:
        wires[name].set(cut=False)
        within(30, lambda: home.links()[name], "the link is up")
        time.sleep(5)


second = ("far", "near")[:1 + CONTROL]
restart(0, *second)
hear(*second)
if CASE == "spared":
    restart(30)
    hear("near")
    restart(570)
else:
    restart(540, "far", far_too=True)
hear("far", "near")
age, true = home.call("/v1/inbox")[1]["messages"][0]["age_s"], time.monotonic() - began
time.sleep(max(0, 65 - true))
clinic.start()
until(20, lambda: home.state(id) in ("delivered", "failed expired"))
verdict(abs(age - true) < 15 and home.state(id) == "delivered",
        f"mail that is {true:.0f} s old is said to be {age:.0f} s old; the letter of 600 s is '{home.state(id)}' after {time.monotonic() - began:.0f} s")

"""docs/roles.md: with the first member off, a new letter reaches the second within 10 s, and none arrives twice.

A home writes to a role of two clinics, five letters a second, while the first is killed and started again, and then paused.
It then loses its own disk while the first is off, and writes once more with the command.

Right: each letter that is written after a fault arrives within 10 s, at the member that its state names, once and in order.
FAULT_CASE=old runs the second member and one of the two relays on the last release. Their friends must then warn of just those.
"""
import os
import shutil
import signal
import time

from handrig import VOLTMESH, Node, befriend, private_namespaces, sh, start, tmp, until, verdict

private_namespaces()
from people_rig import need

OLD = os.environ.get("FAULT_CASE") == "old"
home, first, second, mast, hub = nodes = [Node(name) for name in ("home", "clinic-17", "clinic-18", "mast", "hub")]
befriend(mast, hub)
for node in (home, first, second):
    befriend(node, mast)
    befriend(node, hub)
if OLD:
    second.program = mast.program = [os.environ["FAULT_OLD6"] + "/voltmesh"]
start(*nodes)
hub.cli("announce", sh(VOLTMESH, "network", "role", "duty-nurse", first.name, second.name, "--dir", tmp() / "authority"))
time.sleep(1)
ids: list[str] = []
waits: list[float | None] = []


def write(count: int) -> None:
    for _ in range(count):
        code, answer = home.call("/v1/send/duty-nurse", b"%03d" % len(ids), key=f"key {len(ids)}" if len(ids) % 2 else "")
        need(code == 202, f"the offer is accepted: {answer}")
        ids.append(answer["id"])
        time.sleep(0.2)


def arrives_at(member: Node) -> None:
    body, began = b"%03d" % len(ids), time.monotonic()
    write(1)
    waits.append(None if until(10, lambda: body in member.inbox()) is None else round(time.monotonic() - began, 1))


write(5)
need(until(10, lambda: len(first.inbox()) == 5) is not None, "the first member gets the mail")
first.kill()
arrives_at(second)
write(10)
start(first)
time.sleep(3)
arrives_at(first)
write(5)
assert first.process
first.process.send_signal(signal.SIGSTOP)
os.waitid(os.P_PID, first.process.pid, os.WSTOPPED)  # until all its threads have stopped it may answer, and the letter would rightly stay with it
arrives_at(second)
write(5)
first.process.send_signal(signal.SIGCONT)
need(until(30, lambda: all(home.state(id) == "delivered" for id in ids)) is not None, "all are delivered")
served = {id: home.call(f"/v1/sent/{id}")[1].get("served_by") for id in ids}
ordered = all(member.inbox() == sorted(member.inbox()) for member in (first, second))
got = sorted((m["id"], member.name) for member in (first, second) for m in member.read)
marked = all(m.get("role") == "duty-nurse" for member in ([first] if OLD else [first, second]) for m in member.read)

first.kill()
home.kill()
shutil.rmtree(home.dir / "data")
home.start()
need(until(40, lambda: home.status().get("mail", {}).get("caught_up")) is not None, "the home catches up")
home.cli("send", "duty-nurse", "after the loss")
waits.append(until(10, lambda: b"after the loss" in second.inbox()))


def outdated() -> list[str]:
    texts = [w["text"] for w in hub.status()["warnings"] if w["code"] == "friend_outdated"]
    return [node.name for node in nodes if texts and node.name in texts[0]]


warned = until(45, lambda: outdated() == ([second.name, mast.name] if OLD else [])) is not None
verdict(None not in waits and warned and ordered and marked and got == sorted(served.items()),
        f"letters took {waits} s after a kill, a return, a pause and the sender's lost disk; {len(got)} of {len(ids)} arrived, "
        f"in order: {ordered}, with their role: {marked}, where their states say: {got == sorted(served.items())}; warned of: {outdated()}")

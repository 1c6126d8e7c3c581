"""B2, D4, RL12 (brief; docs/roles.md, After the sender has lost its disk): a letter fails only after its deadline or a cancel. One with an unstamped key waits
for every member, and then goes.

A home once lost its disk, and so did its friends. It writes to a role with a plain idempotency key and a deadline of an hour, so it asks all members. One
is paused. A relay on one of two ways to the other member stalls for 3 s with that question in its queue. Meanwhile the home restarts, and asks again by the other way.
The relay and the paused member then go on. The control has no relay stall. FAULT_CASE=members gives the role a third member in place of the restart.
Right: the letter is delivered to one member.
"""
import signal
import os
import time

from record7_rig import CONTROL, Node, VOLTMESH, Wire, api, befriend, covered, deliver, lose_disk, need, ok, private_namespaces, sh, tmp, until, verdict, whole, word

private_namespaces()
nodes = home, relay, other, clinic, spare, third = [Node(name) for name in ("home", "relay", "other", "clinic", "spare", "third")]
for pair in ((home, relay), (home, other), (other, spare), (other, third)):
    befriend(*pair)
wire = Wire(relay, clinic)
Wire(other, clinic, delay=0.05)
for node in nodes:
    node.start()
need("the nodes settle", until(60, lambda: all(node.ready() for node in nodes)))
notice = lambda *members: sh(VOLTMESH, "network", "role", "duty", *members, "--dir", tmp() / "authority")
home.cli("announce", notice("clinic", "spare"))
deliver(home, "duty", "an earlier letter")
covered(home)
for node in (home, relay, other):
    lose_disk(node)
for node in (home, relay, other):
    node.start()
need("the home catches up", until(60, lambda: all(whole(node) and node.ready() for node in nodes)))
deliver(home, "clinic", "a letter after the loss")

spare.process.send_signal(signal.SIGSTOP)
change = notice("clinic", "spare", "third")
wire.set(cut=not CONTROL)  # so that the question is still at the relay as that stalls
id = ok(api(home, "/v1/send/duty?deadline=1h", b"need insulin", "order-41"))["id"]
time.sleep(0.02)
CONTROL or relay.process.send_signal(signal.SIGSTOP)
wire.set(cut=False)
need("the letter waits for the members", [x["waiting_for"] for x in ok(api(home, "/v1/outbox"))["messages"]] == ["members"])
if os.environ.get("FAULT_CASE") == "members":
    home.cli("announce", change)
else:
    home.kill()
    home.start()
time.sleep(3)
relay.process.send_signal(signal.SIGCONT)
time.sleep(3)
spare.process.send_signal(signal.SIGCONT)
until(40, lambda: word(home, id) in ("delivered", "expired", "unknown"))
state, holders = word(home, id), [n.name for n in (clinic, spare, third) if b"need insulin" in n.inbox()]
verdict(state == "delivered" and len(holders) == 1, f"with nearly an hour left and no cancel, the letter is {state}, and is in the inbox of {holders or 'no member'}")

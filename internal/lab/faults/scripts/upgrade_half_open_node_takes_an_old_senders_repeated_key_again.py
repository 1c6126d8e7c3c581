"""CHANGELOG 0.8: "A half-open node no longer ... takes a repeated key twice", with nodes upgraded "in any order". docs/mail.md: either end
recognises a repeated key, even if the other has forgotten it.

The steps of half_open_node_takes_a_repeated_key_again, but the office still runs 0.7. All other nodes are new.
Right: the clinic's reader gets the order once. FAULT_CONTROL=1 has the office on the new program too.
"""
import os, signal, time
from handrig import private_namespaces, until, verdict
private_namespaces()
from couriers_rig import CASE, CONTROL, deliver, need, off, offer
from disks_rig import ext4
from guards_rig import set_time_of_day
from halfopen7_rig import Town, covered, flood, opens


def prepare(town):
    ext4(town.home, 16)
    if not CONTROL:
        town.home.program = [os.environ["FAULT_OLD7"] + "/voltmesh"]


t = Town(prepare)
office, nodes = t.home, (t.clinic, t.home, t.near, t.away)
first = offer(office, t.clinic, b"send 10 crates", more="", key="order-41")
need(until(30, lambda: office.state(first) == "delivered"), "the order is delivered")
deliver(office, t.clinic, b"thanks")
need(t.clinic.inbox() == [b"send 10 crates", b"thanks"] and t.clinic.ack() == 200, "the order is read")
flood(office, t.near, 26_000)
for _ in range(200):  # so that its log is trimmed
    last = offer(office, t.near, bytes(60_000), more="")
need(until(60, lambda: office.state(last) == "delivered"), "the photos are delivered")
covered(office)
if CASE == "wait":
    time.sleep(13 * 60)
else:
    off(office, t.near, t.away)
    for node in (office, t.near, t.away):
        node.start()
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        set_time_of_day(node, 3600)
    for node in (office, t.near, t.away):
        opens(node)
    need(until(40, lambda: all(node.ready() for node in nodes)), "the nodes settle again")
need(office.state(first) == "no_such_id", "the office has forgotten the order")
t.drown()
t.clinic.inbox()
second = offer(office, t.clinic, b"send 10 crates", more="", key="order-41")
need(second == first, "the repeat has the same id")
until(30, lambda: office.state(first) == "delivered")
t.clinic.inbox()
t.become_whole()
need(until(40, lambda: office.state(first) == "delivered"), "the repeat is called delivered")
t.clinic.inbox()
got = [m for m in t.clinic.read if m["id"] == first]
verdict(len(got) == 1, f"a reader with a cursor got the order {len(got)} times, {sum(bool(m.get('recovered')) for m in got)} of them marked recovered")

"""docs/api.md, While a node is half open: "A message with no key needs nothing"; only "a keyed message with no fresh stamp" is held.
Delivery resumes within 30 s.

Steps: an office has sent more than it remembers. The clinic loses its disk while a friend stays off, and takes the office's mail.
Some program at the office offers one message with a plain key and a deadline of 5 s. It is held, and fails. The office then sends an urgent letter with no key.
Right: that is delivered within 40 s. FAULT_CONTROL=1 gives the first message no key. FAULT_CASE=cancel cancels it in place of the deadline.
"""
import signal, time
from handrig import private_namespaces, until, verdict
private_namespaces()
from couriers_rig import CASE, CONTROL, deliver, need, off, offer
from disks_rig import ext4
from guards_rig import set_time_of_day
from halfopen7_rig import Town, covered, flood, opens, waiting_for

t = Town(lambda town: ext4(town.home, 16))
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
deliver(office, t.clinic, b"are you there")
plain = offer(office, t.clinic, b"stock list", "1h" if CASE == "cancel" else "5s", more="", key="" if CONTROL else "stock-42")
time.sleep(8)
if CASE == "cancel":
    office.call(f"/v1/sent/{plain}/cancel", b"")
urgent = offer(office, t.clinic, b"ambulance on its way", more="&urgent=true")
took = until(60, lambda: office.state(urgent) == "delivered")
print(office.cli("outbox"), t.clinic.cli("status"), sep="\n")
verdict(took is not None and took < 40, f"the keyed message is {office.state(plain)!r}, and the urgent one is {office.state(urgent)!r} after {took or 60} s, waiting for {waiting_for(office, urgent)}")

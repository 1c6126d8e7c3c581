"""U4, U5 and P15 (an upgrade does no harm, and the page reads and writes conversations), and docs/page.md, After a lost disk.

1. A router of 32 MiB has read 14,000 short texts on its page under 0.6. It is upgraded to 0.7, and runs well there. Its friend has all copies.
2. Its only link is now a radio of 9.6 kbit/s. The node is stopped in good order, upgraded and started.
3. The friend sends it an urgent text, and its owner opens the page.

Right: within 60 s the page shows the text, and all the others, and can answer it.
The disk is then lost, and the link is quick again. The page must have its texts, or mark a gap.
FAULT_CONTROL=1 starts 0.7 again instead.
"""
import base64
import os
import time

from handrig import VOLTMESH, Wire, private_namespaces, until, verdict

private_namespaces()
from keep7_rig import Home, book, covered, old, read_and_empty, warnings, whole
from strain_rig import CONTROL, Router, api, mail, need, offer, stop, up, wipe

TEXTS, KBIT_S, PATIENCE_S = int(os.environ.get("TEXTS", 14_000)), float(os.environ.get("KBIT_S", 9.6)), int(os.environ.get("PATIENCE_S", 60))
home, friend = Home("home", old()), Home("friend", old())
wire = Wire(home, friend)
router = Router(home)
up(home, friend)
need(api(home, "PUT", "/v1/conversations")[0] == 200, "the conversations start")
read_and_empty(friend, home, [b"level %06d" % n for n in range(TEXTS)], 1000)


def received():
    return [base64.b64decode(e["body"]) for e in book(home)[0] or [] if e["kind"] == "received"]


for node in (home, friend):
    stop(node)
    node.use(old("FAULT_OLD7"))
up(home, friend)
need(until(60, lambda: len(received()) == TEXTS), "0.7 shows all the texts")
covered(home)
time.sleep(5)
need(not router.dead(), "0.7 lives")
print("0.6 and 0.7 had at most", router.take(), "MiB", flush=True)
wire.set(kbit_s=KBIT_S, delay=0.05)
stop(home)
if not CONTROL:
    home.use(VOLTMESH)
sent = wire.ways[0].sent_bytes
home.start()
need(whole(home), "the node opens")
letter = offer(friend, "home", b"the water is rising", "deadline=1h&urgent=true")
took = until(PATIENCE_S, lambda: b"the water is rising" in received())
says, answer = book(home)[1], api(home, "POST", "/v1/conversations/friend", b"we are leaving", key="answer")
print(f"the text is {friend.state(letter)}, covered is {mail(home).get('covered')}, the warnings are {warnings(home)}, and the home has sent {wire.ways[0].sent_bytes - sent} bytes", flush=True)
if took is None or answer[0] != 202:
    verdict(False, f"the page shows the urgent text after {took} s, says {says.get('error')!r}, and an answer gets {answer[0]}")
time.sleep(5)
if until(30, lambda: len(received()) == TEXTS + 1) is None:
    verdict(False, f"the page has only {len(received())} texts")
wipe(home)
wire.set(kbit_s=100_000, delay=0.002)
home.start()
need(whole(home, 90) is not None and until(60, lambda: book(home)[0]), "the page opens")
time.sleep(5)
left, gap = sum(text.startswith(b"level") for text in received()), any(e["kind"] == "gap" for e in book(home)[0])
verdict(left == TEXTS or gap, f"the urgent text showed after {took} s; after the loss the page has {left} of its {TEXTS} texts, and marks {'a' if gap else 'no'} gap")

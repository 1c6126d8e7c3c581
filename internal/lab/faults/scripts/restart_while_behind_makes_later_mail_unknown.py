"""Promise 3: a letter that is written after its destination's loss is not `unknown`, though that restarts while it catches up.

s - w - d - g. d loses its disk with a letter unread, while g is off, so it takes no more from s. 20 s later s accepts another
letter for d. 10 s later d is restarted. g is then given up.

Right: the letter is delivered. FAULT_CONTROL=1 does not restart d.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, chain, mail, need, off, up, wipe

s, w, d, g = nodes = chain("s", "w", "d", "g")
up(*nodes)
need(s.send(d, b"hello") and until(20, d.inbox), "mail flows")
g.kill()
wipe(d)
d.start()
time.sleep(20)
need(not mail(d).get("caught_up"), "d waits for g")
id = s.send(d, b"need insulin")
need(id, "the letter is accepted")
time.sleep(10)
need(s.state(id) == "pending", "the letter waits")
if not CONTROL:
    off(d)
    d.start()
time.sleep(3)
need(until(20, lambda: d.call("/v1/friends/g/give-up", b"")[0] == 200), "g is given up")
need(until(40, lambda: s.state(id) != "pending"), "the ends meet")
verdict(s.state(id) == "delivered", f"the letter is {s.state(id)}; d has it: {b'need insulin' in d.inbox()}")

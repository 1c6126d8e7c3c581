"""B6, T4, LK2: once a path has been up for 30 s, mail flows.

A home behind a NAT has three UDP addresses of its clinic, of which one works, and a spare radio of 9,600 bit/s with airtime=1. The fibre is cut, and a letter of 10 kB uses
up the airtime. The fibre is mended, and the home sends a text. Four such pairs run side by side, with cuts of 40 to 70 s.

Right: each text is delivered within 30 s of the repair.
FAULT_CONTROL=1 has no limit on airtime. FAULT_CASE=one has only the working UDP address.
"""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from handrig import Node, private_namespaces, verdict

private_namespaces()
from paths_rig import Road
from ways_rig import CONTROL, Channel, add, arrives, boot, need


def play(home: Node, clinic: Node, fibre: Road, cut_s: int) -> float:
    radios = [f"kiss:{m.path}?baud=115200&bit_s=9600&airtime={100 if CONTROL else 1}" for m in Channel(9600, 2).modems]
    add(home, clinic, fibre.addresses[0], *([] if os.environ.get("FAULT_CASE") == "one" else ["127.0.0.1:9", "127.0.0.1:10"]), radios[0])
    add(clinic, home, radios[1])
    boot(home, clinic)
    fibre.set(cut=True)
    need(arrives(home, clinic, 60)[0], "mail crosses the radio")
    threading.Thread(target=home.send, args=(clinic, os.urandom(10000), "1h"), daemon=True).start()
    time.sleep(cut_s)
    fibre.set(cut=False)
    return arrives(home, clinic, 200)[0] or 200


pairs = [(h := Node(f"home-{s}"), c := Node(f"clinic-{s}"), Road(h, c, delay=0.01), s) for s in (40, 50, 60, 70)]
took = list(ThreadPoolExecutor(4).map(lambda pair: play(*pair), pairs))
verdict(max(took) <= 30, f"seconds from the repair to the delivery: {took}")

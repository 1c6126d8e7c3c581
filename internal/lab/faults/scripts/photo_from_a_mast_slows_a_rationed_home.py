"""Promise 6 (docs/promises.md): once a path has been up for 30 s, mail between its ends flows again.

A home on a battery limits its radio with airtime=1. The mast, its friend, has no limit. The clinic is wired to the mast.
1. The clinic sends the home a photo of 12 kB. The home spends about 4 s of its 9 s of airtime.
2. The clinic is off for 45 s, and the home writes to it meanwhile.
Three such villages run side by side, each on its own frequency.

Right: each letter is delivered within 30 s of the clinic's return.
FAULT_CONTROL=1 leaves the photo out.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from handrig import Node, private_namespaces, until, verdict

private_namespaces()
from links7_rig import CONTROL, Letters, add, befriend, boot, need, say
from outside7_rig import Radios

LIMIT, OFF, PHOTO = (int(os.environ.get(key, usual)) for key, usual in (("FAULT_LIMIT", 35), ("FAULT_OFF", 45), ("FAULT_PHOTO", 12_000)))


def play(nodes):
    home, mast, clinic, other = nodes
    radios, letters = Radios(2, int(os.environ.get("FAULT_BPS", 19200))), Letters()
    add(home, mast, radios.addresses[0] + os.environ.get("FAULT_HOME", "&airtime=1"))
    add(mast, home, radios.addresses[1] + os.environ.get("FAULT_MAST", ""))
    for pair in ((mast, clinic), (mast, other), (other, clinic)):
        befriend(*pair)
    boot(*nodes)
    need(not letters.round([(home, clinic)], 60, "a first text took"), "mail flows")
    need(CONTROL or not letters.round([(clinic, home)], 200, "the photo took", size=PHOTO), "the photo arrives")
    clinic.kill()
    time.sleep(5)
    letter = letters.send(home, clinic)
    time.sleep(OFF - 5)
    need(letter["id"], "the offer is accepted")
    clinic.start()
    took = until(LIMIT, lambda: letter["took"])
    say(f"{took} s; the home has sent for {radios.air_s[0]:.1f} s, and the mast for {radios.air_s[1]:.1f} s;", home.call("/v1/outbox")[1])
    need(radios.lag < 1, "the modems were on time")
    return took


villages = [[Node(f"{stem}-{i}") for stem in ("home", "mast", "clinic", "other")] for i in range(3)]
with ThreadPoolExecutor(3) as pool:
    took = list(pool.map(play, villages))
verdict(all(t is not None and t <= 30 for t in took), f"after the clinic's return, the letters took {[f'over {LIMIT}' if t is None else t for t in took]} s")

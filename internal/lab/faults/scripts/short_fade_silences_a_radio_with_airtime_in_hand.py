"""B6, T4, LK8: mail flows once a path has been up for 30 s, and waits only when the airtime is used up.

A home and a clinic link by radio, at 9,600 bit/s with airtime=1, so 9 s can be used at once. They exchange texts until each has used a third of that.
The channel fades for 25 s, and the home offers a short text meanwhile. Frames that are sent into the fade count as used.

Right: the text is delivered within 30 s of the fade's end.
FAULT_CONTROL=1 sets no airtime. FAULT_BIT_S, FAULT_AIRTIME and FAULT_FADE_S set the figures.
"""
import os
import select
import time

from handrig import Node, private_namespaces, until, verdict

private_namespaces()
from ways_rig import CONTROL, Channel, Modem, add, arrives, boot, need

BIT_S, AIRTIME, FADE_S = (int(os.environ.get(f"FAULT_{k}", v)) for k, v in (("BIT_S", 9600), ("AIRTIME", 1), ("FADE_S", 25)))


class Fading(Channel):
    faded = False

    def _carry(self) -> None:
        flying: list[tuple[float, Modem, bytes]] = []
        free_at = 0.0
        while True:
            ready = select.select([m.master for m in self.modems], [], [], max(0.0, flying[0][0] - time.monotonic()) if flying else 1)[0]
            for m, other in (pair for pair in (self.modems, self.modems[::-1]) if pair[0].master in ready):
                *frames, m.rest = (m.rest + os.read(m.master, 65536)).split(b"\xc0")
                for frame in filter(None, frames):
                    cost = (len(frame) - 1 - frame.count(b"\xdb") + 12) * 8 / self.bit_s
                    m.air_s, free_at = m.air_s + cost, max(free_at, time.monotonic()) + cost
                    flying += [] if self.faded else [(free_at, other, frame)]
            while flying and flying[0][0] <= time.monotonic():
                _, to, frame = flying.pop(0)
                os.write(to.master, b"\xc0" + frame + b"\xc0")


home, clinic, air = Node("home"), Node("clinic"), Fading(BIT_S, 2)
pairs = (home, clinic), (clinic, home)
for (a, b), modem in zip(pairs, air.modems):
    add(a, b, f"kiss:{modem.path}?baud=115200&bit_s={BIT_S}" + ("" if CONTROL else f"&airtime={AIRTIME}"))
boot(home, clinic)
while min(m.air_s for m in air.modems) < 3 * AIRTIME:
    need(all(arrives(a, b, 60)[0] for a, b in pairs), "texts flow")
time.sleep(2)
air.faded, began = True, time.monotonic()
need(id := home.send(clinic, b"need insulin", "1h"), "the text is accepted")
time.sleep(max(0, began + FADE_S - time.monotonic()))
air.faded = False
up = until(300, lambda: home.links()["clinic"])
took = until(100, lambda: home.state(id) == "delivered")
verdict(None not in (up, took) and up + took <= 30, f"the link was up after {up} s, and the text was delivered {took} s later; "
        f"since their start the radios have used {[round(m.air_s, 1) for m in air.modems]} s, and each may use {9 * AIRTIME} s at once")

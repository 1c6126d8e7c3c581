"""B6, T4, T5: mail flows within 30 s over a path that is up.

A farm has one link of 10 kbit/s, whose rate is set (FAULT_CASE=unrated: it is not). It offers a photo of 60 kB. Two seconds
later the clinic sends it four urgent bytes.

Right: they can be read within 30 s, and the photo arrives whole. FAULT_CONTROL=1 sends no photo.
"""
import os
import threading
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CASE, CONTROL, need, up
from people_rig import api

farm, clinic = Node("farm"), Node("clinic")
wire = Wire(farm, clinic)
wire.set(kbit_s=10)
if CASE != "unrated":
    for me, friend, end in zip((farm, clinic), (clinic, farm), wire.sockets):
        me.add(friend, f"127.0.0.1:{end.getsockname()[1]}", "--kbit-s", 10)
up(farm, clinic)
time.sleep(10)
photo = os.urandom(60000)
if not CONTROL:
    threading.Thread(target=lambda: api(farm, "POST", "/v1/send/clinic", photo, timeout=150), daemon=True).start()
time.sleep(2)
start = time.monotonic()
need(api(clinic, "POST", "/v1/send/farm?urgent=true", b"help", timeout=90)[0] == 202, "the text is accepted")
until(120, lambda: b"help" in farm.inbox())
took = time.monotonic() - start
whole = CONTROL or until(150, lambda: photo in clinic.inbox())
verdict(took < 30 and whole, f"the text was readable after {took:.1f} s, and the photo {'' if whole else 'not '}after {time.monotonic() - start:.0f} s")

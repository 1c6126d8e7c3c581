"""N5, W6; docs/recovery.md: "The new node tells the friends that it dials". docs/links.md: links work down to an MTU of 200.

A clinic has one friend, over UDP on a path with an MTU of 200 (FAULT_MTU). Mail flows. The clinic is stolen, and gets new keys by the manual's steps.

Right: the new clinic's link comes up within 60 s, and the friend hears of the new keys. FAULT_CONTROL=1 has an MTU of 1500.
"""
import os

from handrig import Wire, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, new_keys

clinic, mast = Host("clinic-17"), Host("mast")
wire = Wire(clinic, mast, mtu=1500 if CONTROL else int(os.environ.get("FAULT_MTU", 200)))
boot(clinic, mast)
deliver(mast, clinic, [b"before"])
clinic.ruin()
new_keys(clinic)
clinic.add(mast, "127.0.0.1:%d" % wire.sockets[0].getsockname()[1])
clinic.start()
took = until(60, lambda: clinic.links().get("mast"))
verdict(took is not None, f"the link is up after {took} s; the mast says {mast.said('new keys')}; the clinic says {[f.get('down') for f in clinic.status()['friends']]}")

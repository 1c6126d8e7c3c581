"""docs/roles.md: a node that has the proof "holds its mail to the name until the role is ended or the node revoked. The other then gets it."

A restored authority gives `nurse` to a role and to a node. A shelter has `couriers = true`, as docs/people.md advises. It writes to `nurse`,
with an hour's deadline, and holds the letter. The node is then revoked.

Right: the role's member gets it. FAULT_CONTROL=1 leaves that setting out.
FAULT_CASE=old puts a relay on 0.7 between, and ends the role. Right: the shelter can then write to the node.
"""
import os
import shutil
import time

from handrig import VOLTMESH, befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from strain_rig import setting
from warn7_rig import CASE, CONTROL, Host, boot, need, offer

shelter, mast, hub, member = nodes = [Host(n) for n in ("shelter", "mast", "hub", "member")]
shutil.copytree(tmp() / "authority", tmp() / "copy")
network = lambda folder, *args: sh(VOLTMESH, "network", *args, "--dir", tmp() / folder)
for pair in (shelter, mast), (mast, hub), (hub, member):
    befriend(*pair)
if CASE == "old" and not CONTROL:
    mast.program = [os.environ["FAULT_OLD7"] + "/voltmesh"]
elif not CONTROL:
    setting(shelter, "couriers", "true")
boot(*nodes)
hub.cli("announce", network("copy", "role", "nurse", "member"))
nurse = Host("nurse")
befriend(hub, nurse)
boot(nurse)
time.sleep(4)
if CASE == "old":
    hub.cli("announce", network("copy", "role", "nurse", "--none"))
    until(30, lambda: shelter.send(nurse, b"need insulin"))
    verdict(until(10, nurse.unread) is not None, f"an offer gets {shelter.offer(nurse, b'again')}, and the node has {nurse.unread()}")
letter = offer(shelter, "nurse", b"need insulin")
time.sleep(3)
need(shelter.state(letter) == "pending", "it is held")
hub.cli("announce", network("authority", "revoke", "nurse"))
until(30, lambda: shelter.state(letter) != "pending")
verdict(shelter.state(letter) == "delivered", f"with an hour left the letter is {shelter.state(letter)}, and the member has {member.unread()}")

"""Promise 4. The clinic has exchanged mail with smith. Its only friend runs 0c78beb7 (FAULT_OLD6), and so passes on no conflict.

smith goes off, and the clinic writes to it again. The clinic's cache is deleted. A copy of the authority enrols a second smith.

Right: the second smith does not get the letter. FAULT_CONTROL=1 keeps the cache.
"""
import shutil
import time

from handrig import Node, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, release

clinic, hub, far = Host("clinic"), Host("hub", release("FAULT_OLD6")), Host("far")
shutil.copytree(tmp() / "authority", tmp() / "copy")
first, second = Host("smith"), Node("smith", authority="copy")
for node in (clinic, first, far):
    befriend(node, hub)
boot(clinic, hub, far, first)
deliver(clinic, first, [b"come for a test"])
time.sleep(65)  # the cache is saved once a minute
first.kill()
id = clinic.send(first, b"your results")
time.sleep(2)
clinic.kill()
if not CONTROL:
    shutil.rmtree(clinic.dir / "data" / "cache")
befriend(far, second)
boot(second)
second.send(clinic, b"hello")
clinic.start()
until(40, second.inbox)
verdict(not second.inbox(), f"the second smith has {second.inbox()}, and the letter is {clinic.state(id)}")

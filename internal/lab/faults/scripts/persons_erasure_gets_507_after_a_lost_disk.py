"""P14, P8: erasing the conversations works, and 507 means a full disk.

Ann has sent three texts from her page. The home loses its disk, and is covered again. She erases her conversations without pressing Start first.

Right: 200, and none comes back at a later Start. FAULT_CONTROL=1 presses Start first.
"""
import time

from handrig import private_namespaces, verdict

private_namespaces()
from history_rig import api, town, write
from plain_rig import CONTROL, covered, lose_disk, up

home, hub, clinic, wire = town()
up(home, hub, clinic)
home.cli("person", "add", "ann")
write(home, clinic, 3, 100, "person=ann")
lose_disk(home)
home.start()
covered(home)
path = "/v1/conversations?person=ann"
if CONTROL:
    api(home, "PUT", path)
answers = [time.sleep(2) or api(home, "DELETE", path) for _ in range(2)]
api(home, "PUT", path)
time.sleep(4)
back = sum(e["kind"] == "sent" for e in api(home, "GET", path)[1]["entries"])
verdict(answers[0][0] == 200 and not back, f"the erasures got {[a[0] for a in answers]} {answers[0][1]}, and {back} texts are back")

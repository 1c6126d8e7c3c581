"""P8, A11: "Erased conversations stay erased, also after a lost disk."

A home has sent 20 texts from its page, and its data/ is copied. It loses its disk, catches up and is covered. Before anybody presses Start, its owner erases
the conversations, and gets 200. Later the copy of data/ is put back.

Right: the page shows none of the texts. FAULT_CONTROL=1 presses Start before the erasure.
"""
import shutil
import time

from handrig import private_namespaces, tmp, verdict

private_namespaces()
from couriers_rig import off
from history_rig import api, shown, town, write
from plain_rig import CONTROL, covered, lose_disk, need, up, within

home, hub, clinic, wire = town()
up(home, hub, clinic)
texts = write(home, clinic, 20, 100)
off(home)
shutil.copytree(home.dir / "data", tmp() / "copy")
lose_disk(home)
up(home)
if CONTROL:
    api(home, "PUT", "/v1/conversations")
    within(30, lambda: shown(home)[0] == texts, "the history is back")
covered(home)
need(api(home, "DELETE", "/v1/conversations")[0] == 200, "the erasure is confirmed")
time.sleep(3)
covered(home)
lose_disk(home)
shutil.copytree(tmp() / "copy", home.dir / "data", dirs_exist_ok=True)
up(home)
time.sleep(5)
verdict(shown(home)[0] == [], f"the page shows {len(shown(home)[0])} of the 20 erased texts")

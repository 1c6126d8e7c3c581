"""P8, A11: erased conversations stay erased, also after a lost or old disk.

A home has sent 20 texts from its page, and data/ is copied. It loses its disk, and opens over 48 kbit/s. The owner presses Start, and 3 s later erases the
conversations. Once the home is covered, the copy of data/ is put back.

Right: the page shows none of them. FAULT_CONTROL=1 waits until the home is covered before Start.
"""
import shutil
import time

from handrig import private_namespaces, tmp, verdict

private_namespaces()
from couriers_rig import off, on
from history_rig import api, shown, town, write
from plain_rig import CONTROL, covered, lose_disk, mail, need, up, within

home, hub, clinic, wire = town()
up(home, hub, clinic)
write(home, clinic, 20, 4000)
off(home)
shutil.copytree(home.dir / "data", tmp() / "copy")
wire.set(kbit_s=48)
lose_disk(home)
home.start()
within(150, lambda: mail(home).get("covered" if CONTROL else "caught_up"), "the home opens")
need(api(home, "PUT", "/v1/conversations")[0] == 200, "Start")
time.sleep(3)
within(150, lambda: api(home, "DELETE", "/v1/conversations")[0] == 200, "the erasure is taken")
wire.set(kbit_s=5000)
covered(home)
lose_disk(home)
shutil.copytree(tmp() / "copy", home.dir / "data", dirs_exist_ok=True)
on(home)
covered(home)
time.sleep(3)
verdict(shown(home)[0] == [], f"the page shows {len(shown(home)[0])} of the 20 erased texts")

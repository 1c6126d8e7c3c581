"""HO3 (docs/recovery.md, What works meanwhile): a new message waits behind an older one to the same name that is still pending.
T7 (docs/mail.md, Deadlines): friends that stayed on say how long a node was off, whatever its date.

Steps: a clinic's board has no battery, so its date is a month behind. It writes to a home that is off, with a deadline of a day. The
board drowns while one friend is off. The other friend has the letter, and stays on throughout. The replacement has the right date,
and is half open. The home returns, and the clinic writes to it again. The friend returns.
Right: both letters arrive, in order. FAULT_CONTROL=1 leaves the friend on.
"""
import time
from handrig import private_namespaces, until, verdict
private_namespaces()
from couriers_rig import CONTROL, deliver, need, off, offer, on
from guards_rig import set_time_of_day
from halfopen7_rig import Town, lost_nothing, waiting_for

t = Town()
set_time_of_day(t.clinic, -30 * 86400)
deliver(t.clinic, t.home, b"hello")
off(t.home)
old = offer(t.clinic, t.home, b"evacuate", deadline="24h", more="")
time.sleep(3)
t.drown(with_friend_off=not CONTROL)
on(t.home)
new = offer(t.clinic, t.home, b"bring blankets", more="")
until(15, lambda: len(t.home.inbox()) > 1)
t.become_whole()
need(lost_nothing(t.clinic), "the clinic has lost no history")
until(35, lambda: len(t.home.inbox()) == 3)
verdict(t.home.inbox()[1:] == [b"evacuate", b"bring blankets"], f"the home has {t.home.inbox()[1:]}; the older letter is {t.clinic.state(old)}, waiting for {waiting_for(t.clinic, old)}")

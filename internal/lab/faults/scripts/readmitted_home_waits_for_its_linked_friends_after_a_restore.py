"""U3, VO7, K4 (docs/town.md, Withdraw a volunteer): a home that was left out comes back by its card, and a restored node fetches its mail from its friends.

1. A volunteer's home has two friends, two unread letters and a fresh backup. Its machine is ruined.
2. The volunteer is withdrawn, and the home is left out. The office lets it back in, as the manual says.
3. The home is restored. Nobody has added or removed a card, and both friends are on and linked to it.

Right: it catches up within 60 s, and shows the two letters.
FAULT_CONTROL=1 imports the volunteer's list before the withdrawal.
"""
import time

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from names7_rig import CONTROL, announce, authority, boot, delegate, enrolled_by, import_list, town
from operator_rig import deliver

mast, hub, office = nodes = town("office")
delegate("cape", "cape-*")
home = enrolled_by("cape", "cape-1")
befriend(home, mast), befriend(home, hub)
boot(*nodes, home)
deliver(office, home, [b"one", b"two"])
time.sleep(3)
backup = home.backup()
(tmp() / "card").write_text(home.cli("friend", "card"))
home.ruin()
if CONTROL:
    import_list("cape")
announce(office, authority("undelegate", "cape"), mast, hub)
time.sleep(3)
authority("list", "--import", tmp() / "card", "--withdrawn")
announce(office, authority("undelegate", "cape"), mast, hub)
home.cli("restore", backup)
home.start()
until(60, home.is_open)
verdict(home.unread() == [b"one", b"two"], f"the inbox has {home.unread()}; the links are {home.links()}; the status says {home.status().get('warnings')}")

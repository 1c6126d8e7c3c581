"""docs/bulletins.md: a home answers with the command that `inbox` prints, and the tally counts that. F94 was the same kind.

An office sends a roll call with --key. Its machine is lost, and its name gets new keys. The owner runs the same command again, which says `delivered`.
Only then does the home answer the question in its inbox with "Need help".

Right: the tally shows that.
FAULT_CONTROL=1 gives the second run a new --key.
"""
from handrig import befriend, private_namespaces, tmp, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, new_keys
from warnings_rig import answer

office, home, homes = Host("office"), Host("home"), tmp() / "homes.txt"
befriend(office, home)
boot(office, home)
homes.write_text("home\n")
ask = ["send", "--to-list", homes, "are you safe?", "--ask", "Safe,Need help", "--wait", "--key"]
office.cli(*ask, "storm-9")
office.ruin()
new_keys(office)
office.add(home)
boot(office)
state = office.cli(*ask, "storm-10" if CONTROL else "storm-9").split()[-1]
answer(home, office, b"are you safe?", "Need help")
rows = office.cli("tally")
verdict("Need help" in rows, f"the repeat is {state}, the office's inbox has {office.unread()}, and the tally shows {rows!r}")

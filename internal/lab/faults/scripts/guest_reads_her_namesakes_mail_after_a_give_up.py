"""PE6, PE8 (docs/people.md): someone else who is given a removed person's name "gets none of the old mail".

A guest called Ana has an unread letter. One of the shelter's two friends goes off. She is removed, and another guest is added as Ana.
The shelter loses its data/, and its other friend is gone for good. The first is back. The owner gives the other up, and renews Ana.
Her token's file is written anew meanwhile, so that it proves as little as after a reboot.

Right: she gets new mail, and never the first Ana's letter. FAULT_CASE=early renews her before the give-up.
"""
import os

from handrig import private_namespaces, until, verdict

private_namespaces()
from warn7_rig import covered, deliver, inbox, need, opened, people, text, town, whole

near, away, shelter, clinic, neighbour = town("near away", "shelter clinic neighbour")
shelter.cli("person", "add", "ana")
deliver(clinic, "ana@shelter", b"first Ana: your test was positive")
covered(shelter)
near.stop()
shelter.cli("person", "remove", "ana")
covered(shelter)
shelter.cli("person", "add", "ana")
covered(shelter)

shelter.lose_disk()
file = shelter.dir / "person-ana.toml"
content = file.read_text()
file.write_text(content[:content.index("# made as")])
away.kill()
near.start()
shelter.start()
opened(shelter)
need(until(20, lambda: "ana" in people(shelter)), "the shelter lists Ana")
token = shelter.cli("person", "renew", "ana") if os.environ.get("FAULT_CASE") == "early" else None
need(until(30, lambda: shelter.call("/v1/friends/away/give-up", b"")[0] == 200), "the friend is given up")
whole(shelter)
token = token or shelter.cli("person", "renew", "ana")
deliver(neighbour, "ana@shelter", b"second Ana: do you need a blanket?")
seen = [text(m) for m in inbox(shelter, token) or []]
verdict(seen == ["second Ana: do you need a blanket?"], f"the second Ana has {seen}, and the shelter lists {sorted(people(shelter))}")

"""PE6, PE8, PE14 (docs/people.md): someone else who is given a removed person's name "gets none of the old mail"; "run person renew for each after a restore".

A guest called Ana has read one letter on her page, and has one unread. One of the shelter's two friends goes off. She leaves, and is removed.
Another guest is added as Ana, and gets a letter. The shelter loses its data/ while the other friend is off, and the first is back.
`person list` says to renew Ana, so the owner does, and gives the guest her link. A neighbour writes to her.

Right: her page never shows the first Ana's letter, and once the node is whole she has her own earlier one.
FAULT_CASE=image also puts back a copy of its folder from before the removal, and FAULT_CASE=restored leaves it no token.
FAULT_CONTROL=1 leaves both friends on until the loss, so that the one in reach knows of the removal.
"""
import json
import os
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from warn7_rig import CONTROL, api, covered, deliver, inbox, need, offer, opened, page, people, text, town, whole

near, away, shelter, clinic, son, neighbour = town("near away", "shelter clinic son neighbour")
first = shelter.cli("person", "add", "ana")
need(api(shelter, "PUT", "/v1/conversations", b"", first)[0] == 200, "she starts her page")
read = deliver(clinic, "ana@shelter", b"we have your sample")
need(until(10, lambda: page(shelter, first)), "her page shows it")
need(api(shelter, "POST", "/v1/conversations/clinic/read", json.dumps({"ids": [read]}).encode(), first)[0] == 200, "she reads it")
deliver(clinic, "ana@shelter", b"first Ana: your test was positive")
covered(shelter)
image = {path: path.read_bytes() for path in shelter.dir.iterdir() if path.is_file()}
if not CONTROL:
    near.stop()
shelter.cli("person", "remove", "ana")
covered(shelter)
second = shelter.cli("person", "add", "ana")
need(api(shelter, "PUT", "/v1/conversations", b"", second)[0] == 200, "the second Ana starts her page")
time.sleep(2)
deliver(son, "ana@shelter", b"second Ana: we are on our way")
covered(shelter)

shelter.lose_disk()
if os.environ.get("FAULT_CASE") == "image":
    for path, content in image.items():
        path.write_bytes(content)
elif os.environ.get("FAULT_CASE") == "restored":
    (shelter.dir / "person-ana.toml").unlink()
away.kill()
if not CONTROL:
    near.start()
shelter.start()
opened(shelter)
need(until(20, lambda: "ana" in people(shelter)), "the shelter lists Ana")
print(shelter.attempt("person", "list")[1])
code, said = shelter.attempt("person", "renew", "ana")
token = said.split()[0] if code == 0 else second
offer(neighbour, "ana@shelter", b"second Ana: do you need a blanket?")
seen = set()


def look():
    seen.update(text(m) for m in (page(shelter, token) or []) + (inbox(shelter, token) or []))
    return any(t.startswith("first Ana") for t in seen)


until(15, look)
away.start()
whole(shelter)
time.sleep(3)
look()
print("she has seen", sorted(seen - {""}), "and the shelter lists", sorted(people(shelter)))
foreign = [t for t in seen if t.startswith("first Ana")]
verdict(not foreign and "second Ana: we are on our way" in seen, f"the second Ana's page has shown {foreign} of the first Ana's mail, and {'has' if 'second Ana: we are on our way' in seen else 'lacks'} her own earlier letter")

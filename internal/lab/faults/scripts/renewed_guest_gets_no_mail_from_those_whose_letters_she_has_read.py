"""PE14, HO4 (docs/recovery.md, docs/page.md): a half-open node "takes new mail from senders whose earlier mail was read", and the page shows "older mail from your first unopened message on".

A guest has read her son's letter on her page. A clinic's letter is still unread. The shelter loses its data/ while one of its two friends is off.
The other friend has all of that. The owner renews her, and her page is open. Her son sends an urgent letter.

Right: within 30 s her page shows his new letter, and the clinic's unread one.
FAULT_CONTROL=1 has a stranger, who never wrote before, send her a greeting too.
"""
import json

from handrig import private_namespaces, until, verdict

private_namespaces()
from warn7_rig import CONTROL, api, covered, deliver, need, offer, opened, page, people, text, town

near, away, shelter, son, clinic, stranger = town("near away", "shelter son clinic stranger")
token = shelter.cli("person", "add", "ana")
need(api(shelter, "PUT", "/v1/conversations", b"", token)[0] == 200, "she starts her page")
read = deliver(son, "ana@shelter", b"are you there?")
need(until(10, lambda: page(shelter, token)), "her page shows it")
need(api(shelter, "POST", "/v1/conversations/son/read", json.dumps({"ids": [read]}).encode(), token)[0] == 200, "she reads it")
deliver(clinic, "ana@shelter", b"take the second pill at noon")
covered(shelter)

shelter.lose_disk()
away.kill()
shelter.start()
opened(shelter)
need(until(20, lambda: "ana" in people(shelter)), "the shelter lists Ana")
token = shelter.cli("person", "renew", "ana")
if CONTROL:
    deliver(stranger, "ana@shelter", b"hello")
id = offer(son, "ana@shelter", b"we are trapped on the roof", "deadline=1h&urgent=true")
shown = lambda: {text(e) for e in page(shelter, token) or []} - {""}
right = until(60, lambda: {"we are trapped on the roof", "take the second pill at noon"} <= shown()) is not None
waits = [m.get("waiting_for") for m in son.call("/v1/outbox")[1].get("messages", [])]
print([w["text"] for w in shelter.status().get("warnings") or []])
verdict(right, f"her page shows {sorted(shown())}, and her son's urgent letter is {son.state(id)} {waits}")

"""docs/people.md: "If she uses the page, what she has read is acknowledged once her inbox or the node is half full, even while the page is closed."

Ana has a page, and an ntfy forward whose server is down. She leaves one text unread, reads the 50 photos behind it, and closes the page.
The server comes back and takes them all. 25 more photos follow, and then a text with a deadline of 45 s.

Right: the text is delivered, as she has only 1.6 MB unread.
FAULT_CONTROL=1 keeps the server up.
"""
import json
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from people_rig import CONTROL, Hook, api, book, deliver, need, pair, set_forwards, up

home, shelter = pair()
hook = Hook()
hook.status = 200 if CONTROL else 503
set_forwards(shelter, {"name": "phone", "ntfy": hook.url(), "person": "ana"})
up(home, shelter)
token = shelter.cli("person", "add", "ana").split()[0]
for method, path in (("PUT", "/v1/conversations"), ("POST", "/v1/inbox/ack-read?later=true")):  # as her page does
    need(api(shelter, method, path, token=token)[0] == 200, path)
deliver(shelter, "ana@shelter", [b"house rules"])
photos = deliver(home, "ana@shelter", [bytes([i]) * 60000 for i in range(50)], "type=image/jpeg")
need(until(20, lambda: book(shelter, token)[1]["unread"] == 51), "her page has all")
need(until(40, lambda: not CONTROL or len(hook.taken) == 51), "her phone has rung")
need(api(shelter, "POST", "/v1/conversations/home/read", json.dumps({"ids": photos}).encode(), token)[0] == 200, "she reads the photos")
need(api(shelter, "POST", "/v1/inbox/ack-read", token=token)[0] == 200, "her page acknowledges them")
time.sleep(15)
hook.status = 200
need(until(40, lambda: len(hook.taken) >= 51), "the server takes all")
for i in range(25):
    api(home, "POST", "/v1/send/ana@shelter?type=image/jpeg&deadline=3s", bytes([i]) * 60000)
    time.sleep(0.2)
time.sleep(5)
code, text = api(home, "POST", "/v1/send/ana@shelter?deadline=45s", b"come home")
need(code == 202, "the text is accepted")
until(55, lambda: home.state(text["id"]) in ("delivered", "failed expired"))
me = api(shelter, "GET", "/v1/me", token=token)[1]["person"]
verdict(home.state(text["id"]) == "delivered",
        f"the text is {home.state(text['id'])}; her inbox holds {me['unread']}, of which {book(shelter, token)[1]['unread']} are unread; warnings: {shelter.status()['warnings']}")

"""C4, L8, FW8, PE14: a message stays until it is acknowledged, and `inbox` alone frees nothing. docs/people.md: her mail "is in the node's own inbox".

Five letters for Ana are unread. The owner acknowledges a later letter of her own. data/ is lost while the friend is off, the friend is given up, and Ana is added
again. The friend returns, and the five go to the owner's inbox. The owner looks with plain `voltmesh inbox`. She is the only reader.
FAULT_CASE=forward: the only reader is a webhook, whose server answers 503 until 8 s after the mail is back.

Right: they are still in the inbox, or the webhook has taken them. FAULT_CONTROL=1 leaves out the look, or the 503.
"""
import os
import shutil
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from people_rig import CONTROL, Hook, deliver, need, pair, run, set_forwards, up

home, shelter = pair()
hook, forward = Hook(), os.environ.get("FAULT_CASE") == "forward"
if forward:
    set_forwards(shelter, {"name": "pager", "webhook": hook.url()})
up(home, shelter)
shelter.cli("person", "add", "ana")
ids = set(deliver(home, "ana@shelter", [b"for Ana %d" % i for i in range(5)]))
deliver(home, "shelter", [b"for the desk"])
if not forward:
    shelter.cli("inbox", "--ack")
time.sleep(2)
home.kill()
shelter.kill()
for entry in (shelter.dir / "data").iterdir():
    shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
shelter.start()
need(until(30, lambda: run(shelter, "friend", "give-up", "home", "--yes")[0] == 0), "the friend is given up")
need(until(30, lambda: shelter.call("/v1/inbox")[0] == 200), "the mail opens")
shelter.cli("person", "add", "ana")
hook.status = 200 if CONTROL else 503
home.start()
need(until(60, lambda: shelter.status().get("mail", {}).get("unread") or ids & set(hook.ids())), "the letters come back")
time.sleep(8)
hook.status = 200
if forward:
    until(25, lambda: ids <= set(hook.ids()))
elif not CONTROL:
    need("for Ana 4" in shelter.cli("inbox"), "the look shows them")
left = ids & ({m["id"] for m in shelter.call("/v1/inbox")[1]["messages"]} | set(hook.ids()))
verdict(len(left) == 5, f"{len(left)} of 5 letters that nobody acknowledged are left; the status counts {shelter.status()['mail']['unread']} unread")

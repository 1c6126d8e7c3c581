"""FW5, FW9, C4: an ntfy notification may hold only part of a message, "so the mail also stays until another reader has it". No fault.

A home forwards to ntfy under the name "phone". Three photos and a long text arrive, ring the phone, and rightly stay in the inbox.
The owner edits that table to `webhook = ...` (smtp is the same), keeps its name, and restarts.

Right: each of the four is still in the inbox, or the webhook has had it. FAULT_CONTROL=1 only changes the ntfy topic.
"""
import os
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from people_rig import CONTROL, Hook, deliver, inbox, need, pair, set_forwards, up

home, shelter = pair()
hook = Hook()
set_forwards(home, {"name": "phone", "ntfy": hook.url("/topic")})
up(home, shelter)
ids = deliver(shelter, "home", [b"\xff\xd8" + os.urandom(20000) for _ in range(3)], "deadline=1h&type=image/jpeg") + deliver(shelter, "home", [b"list of patients " * 600])
need(until(20, lambda: len(hook.taken) == 4), "the phone rings")
time.sleep(2)
need(len(inbox(home)[0]) == 4, "the mail stays")
home.process.terminate()
home.process.wait()
set_forwards(home, {"name": "phone", "ntfy": hook.url("/other")} if CONTROL else {"name": "phone", "webhook": hook.url()})
up(home)
time.sleep(4)
left = {m["id"] for m in inbox(home)[0]}
verdict(set(ids) <= left | set(hook.ids()), f"of 4 delivered letters that nobody has had whole, {len(left)} are in the inbox and the webhook got {len(hook.ids())}")

"""docs/api.md: "Repeat the call with the same key: you get the same id, and nothing is sent twice, even after a crash or a lost disk."
An accepted message has a state that its writer can ask for, and can be cancelled.

Ana joins a shelter while one of its two friends is off, so that one knows only an earlier Ana. It loses its disk and reboots while the other is off.
Ana is renewed, as the manual says. She sends the clinic an order with a stamped key, and writes to a home that is off.
The friend returns, and the shelter is whole. With the same token she asks for both states, cancels the second, and repeats the order's key. The clinic answers it.

Right: the states are shown, the cancel works, the repeat has the same id, and the clinic has the order once.
FAULT_CONTROL=1 has both friends on when Ana joins, so that her record is in hand.
"""
import time

from week7_rig import CONTROL, private_namespaces, reboot, run, settle, town, until, verdict

private_namespaces()
from clients7_rig import api, covered, deliver, need, offer, texts, wipe

shelter, clinic, harbor = town("shelter", "clinic", "harbor")
deliver(shelter, "harbor", b"hello")
shelter.cli("person", "add", "ana")
covered(shelter)
if not CONTROL:
    clinic.kill()
shelter.cli("person", "remove", "ana")
need(until(20, lambda: run(shelter, "person", "add", "ana").returncode == 0), "Ana is added")
covered(shelter)
wipe(shelter)
harbor.kill()
if not CONTROL:
    clinic.start()
reboot(shelter)
need(until(40, lambda: shelter.call("/v1/outbox")[1].get("partial")), "the shelter is half open")
token = shelter.cli("person", "renew", "ana").split()[0]
key = "order-" + api(shelter, "GET", "/v1/key-stamp", token=token)[1]["stamp"]
order = deliver(shelter, "clinic", b"send 10 doses", token=token, key=key)
waiting = offer(shelter, "home-9", b"I am at the shelter", "deadline=1h", token=token)
harbor.start()
settle(shelter, harbor)
time.sleep(3)
ask = lambda method, path, token: (lambda code, a: (code, a.get("state") or a.get("code")))(*api(shelter, method, path, token=token))
states = [ask("GET", f"/v1/sent/{id}", token) for id in (order, waiting)]
cancel = ask("POST", f"/v1/sent/{waiting}/cancel", token)
other = shelter.cli("token", "add", "kiosk", "--can", "send").split()[0]
print("another program's outbox:", api(shelter, "GET", "/v1/outbox", token=other)[1].get("messages"))
again = deliver(shelter, "clinic", b"send 10 doses", token=token, key=key)
answer = run(clinic, "send", "ana@shelter", "on their way", "--reply-to", order, "--wait", "--deadline", "20s")
print("the answer:", answer.returncode, answer.stdout, answer.stderr, texts(api(shelter, "GET", "/v1/inbox", token=token)[1]))
got = clinic.inbox()
verdict(again == order and got == [b"send 10 doses"] and states == [(200, "delivered"), (200, "pending")] and cancel[0] == 200 and answer.returncode == 0,
        f"her two letters are {states}, the cancel gets {cancel}, the repeat has {'the same' if again == order else 'another'} id, the clinic has {got}, and its answer exits {answer.returncode}")

"""T9 (docs/openapi.yaml, Unavailable): "During an ordinary start, of 10 s at most, up to 32 offers wait instead" of getting 503.

A shelter whose friend is 100 ms away is restarted. As soon as its API is up, a guest makes one offer with her token. Three rounds.

Right: it waits, and gets 202, as the owner's does.
FAULT_CONTROL=1 uses the owner's token.
"""
from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from clients7_rig import CONTROL, api, need, stop, up

shelter, clinic = Node("shelter"), Node("clinic")
Wire(shelter, clinic, delay=0.05)
up(shelter, clinic)
ana, answers = shelter.cli("person", "add", "ana"), []
for _ in range(3):
    stop(shelter)
    shelter.start()
    need(until(10, lambda: shelter.call("/healthz")[0] == 200), "the API is up")
    answers.append(api(shelter, "POST", "/v1/send/clinic", b"need insulin", None if CONTROL else ana)[0])
    need(until(30, shelter.ready), "the shelter settles")
verdict(answers == [202] * 3, f"offers during a start got {answers}")

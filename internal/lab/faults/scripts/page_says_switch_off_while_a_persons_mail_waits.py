"""docs/couriers.md, CO4: the sender is told when it can be switched off. F102 was the same wrong answer. `voltmesh outbox` names people whose mail waits.

A clinic is off. A shelter's owner writes to it with couriers. Ana, who shares the node, writes to it without. The owner opens This node on the page.

Right: the page does not say "Safe to switch off."
FAULT_CONTROL=1 has the owner write the second letter too. It needs chromium.
"""
from handrig import private_namespaces, verdict

private_namespaces()
from couriers_rig import CONTROL, carried, chain, deliver, off, offer, up
from doors_rig import Browser, ask, soon

shelter, harbor, clinic = chain("shelter", "harbor", "clinic")
up(shelter, harbor, clinic)
deliver(shelter, clinic, b"hello")
shelter.cli("person", "add", "ana")
ask(shelter, "PUT", "/v1/conversations")
off(clinic)
id = offer(shelter, clinic, b"we are open")
offer(shelter, clinic, b"need insulin", more="" if CONTROL else "&person=ana")
carried(shelter, id, harbor)
page = Browser(f"http://127.0.0.1:{shelter.api}/#token={(shelter.dir / 'api.token').read_text().strip()}")
words = "document.querySelector('#outbox')?.textContent ?? ''"
soon(60, lambda: "will bring it" in (page.value(words) or ""), "the page lists the waiting mail")
said = page.value(words)
verdict("Safe to switch off" not in said, f"with {shelter.status()['mail']['pending']} letters pending and one carried, the page says {said!r}")

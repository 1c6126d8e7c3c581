"""Promises 2, 5 and 8: a replacement works within 30 s, though half its friends never answer.

Three homes write to a clinic all the time, and its program reads, acknowledges and writes to them. A flood takes the clinic and
two of its four friends. The clinic is restored from its backup, and nobody gives a friend up. Later the two come back after all.

Right: new mail flows both ways within 30 s of the start, and the status names the two. Once they are back the clinic is whole.
Nothing is read twice or out of order, all that is `delivered` was read, and nothing `expired` was.
FAULT_CONTROL=1 leaves the two friends on.
"""
import threading

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, mail, need, up
from restores_rig import backup, covered, restore

clinic = Node("clinic")
friends, homes = [Node(f"friend-{n}") for n in range(4)], [Node(f"home-{n}") for n in range(3)]
drowned = [] if CONTROL else friends[:2]
for friend in friends:
    befriend(clinic, friend)
for home in homes:
    for friend in friends[2:]:
        befriend(home, friend)
up(clinic, *friends, *homes)
file = backup(clinic)

pairs = [(home, clinic) for home in homes] + [(clinic, home) for home in homes]
accepted: dict[tuple[Node, Node], list[tuple[str, bytes]]] = {pair: [] for pair in pairs}
read: dict[Node, list[bytes]] = {node: [] for node in (clinic, *homes)}
over, folder = threading.Event(), threading.Lock()  # the restore replaces the folder that has the token


def work() -> None:
    count = 0
    while not over.wait(0.1):
        with folder:
            for sender, to in pairs:
                count += 1
                body = f"{sender.name} {count:06}".encode()
                if id := sender.send(to, body):
                    accepted[sender, to].append((id, body))
            for node in read:
                before, read[node] = len(read[node]), node.inbox()
                if len(read[node]) > before:
                    node.ack()


def flows() -> float | None:
    """The seconds until each pair's reader has had a letter that is accepted from now on."""
    earlier = {pair: len(accepted[pair]) for pair in pairs}
    return until(90, lambda: all(any(body in read[pair[1]] for _, body in accepted[pair][earlier[pair]:]) for pair in pairs))


worker = threading.Thread(target=work, daemon=True)
worker.start()
covered(clinic)
need(flows() is not None, "mail flows before the flood")
with folder:
    for node in (clinic, *drowned):
        node.kill()
    restore(clinic, file)
    clinic.start()
took = flows()
dark = sorted(friend["name"] for friend in mail(clinic).get("closed", {}).get("waiting_for", []))

for friend in drowned:
    friend.start()
whole = until(90, lambda: mail(clinic).get("caught_up"))
after = flows()
over.set()
worker.join()

wrong, unknown = [], 0
for (sender, to), letters in accepted.items():
    need(until(60, lambda: sender.state(letters[-1][0]) != "pending"), "the last letter is settled")
    got = [body for body in to.inbox() if body.startswith(sender.name.encode())]
    if got != sorted(set(got)):
        wrong.append(f"{to.name} has mail from {sender.name} twice or out of order")
    for id, body in letters:
        state = sender.state(id)
        unknown += state != "delivered"
        if state == "pending" or state == "delivered" and body not in got or state == "failed expired" and body in got:
            wrong.append(f"{body!r} for {to.name} is {state}")
right = took is not None and took <= 30 and dark == [friend.name for friend in drowned] and whole is not None and after is not None
verdict(right and not wrong, f"mail flowed after {took} s, without {dark}; whole {whole} s after their return; "
        f"{unknown} of {sum(map(len, accepted.values()))} letters are not delivered; {wrong[:3] or 'no wrong answer'}")

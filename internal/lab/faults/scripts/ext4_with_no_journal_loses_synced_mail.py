"""Promises 1 and 2: what a friend has synced survives a power cut, and accepted mail arrives.

A hub's card has ext4 with no journal, and its free blocks are scattered. The hub is the only friend of six homes, which offer mail for a node that is off.
It is killed twice, and then loses its power. The homes lose their disks. The hub's card gets e2fsck, and all start again.
About one round in nine shows the bug, so rounds begin for two minutes, and a run can pass by chance.

Right: the hub finds no copy damaged, and each letter that was accepted with two copies arrives.
FAULT_CONTROL=1: the card has a journal. FAULT_CASE=roomy: its free blocks are not scattered.
"""
import itertools
import random
import threading
import time

from disks7_rig import CASE, CONTROL, Machine, namespaces, up
from disks_rig import beside, wipe
from handrig import befriend, sh, until, verdict

namespaces()
hub = Machine("hub", "ext4" if CONTROL else "ext4-nojournal", mib=128)
if CASE != "roomy":
    sh("sh", "-c", 'cd "$0" && split -a 5 -d -b 16K /dev/zero 2>/dev/null; sync -f . && rm x*[02468] && sync -f .', hub.card.path)
homes = [Machine(f"home-{i}", None) for i in range(6)]
clinic, mate = Machine("clinic", None), Machine("mate", None)
for node in homes + [clinic, mate]:
    befriend(hub, node)
befriend(clinic, mate)
up(hub, clinic, mate, *homes)
numbers = itertools.count()


def offer(sender, stop, copied):
    while not stop.is_set():
        body = f"{sender.name} {next(numbers)} ".encode() + b"x" * random.choice([1, 30, 200, 500, 1500, 4000])
        status, answer = sender.call("/v1/send/clinic?deadline=1h", body, timeout=8)
        if status == 202 and answer["copies"] >= 2:
            copied.add(body)
        time.sleep(random.random() * 0.03 + (status != 202) * 0.2)


def cut_under_load():
    """Returns the letters that were accepted with two copies."""
    clinic.stop()
    hub.card.set(delay=random.choice([0.005, 0.02, 0.04]), keep=random.choice([0, 0, 0.5]))
    stop, copied = threading.Event(), set()
    senders = [beside(offer, node, stop, copied) for node in homes + [hub]]
    time.sleep(random.uniform(2, 5))
    for _ in range(2):
        hub.kill()
        hub.start()
        time.sleep(random.uniform(0, 4))
    hub.card.when("cut", random.randrange(8))
    until(2, lambda: hub.card.set()["dead"])
    hub.cut()
    for home in homes:
        home.kill()
    stop.set()
    for sender in senders:
        sender.join()
    hub.card.set(delay=0)
    return copied


for home in homes:
    home.send(clinic, b"first")
until(20, lambda: len(clinic.inbox()) == len(homes))
end, rounds, lost, damage = time.monotonic() + 120, 0, set(), []
while time.monotonic() < end and not lost and not damage:
    rounds += 1
    copied = cut_under_load()
    hub.power_on(start=False, fsck=True)
    for home in homes:
        wipe(home)
    for node in [hub, clinic] + homes:
        node.start()
    until(45, lambda: all(node.ready() for node in [hub, clinic] + homes) and copied <= set(clinic.inbox()))
    lost = copied - set(clinic.inbox())
    clinic.ack()
    damage = [line for line in hub.log.read_text().splitlines() if "damage" in line]
verdict(not lost and not damage, f"in round {rounds}, {len(lost)} of {len(copied)} letters were lost, and the hub says: {damage[-1:]}")

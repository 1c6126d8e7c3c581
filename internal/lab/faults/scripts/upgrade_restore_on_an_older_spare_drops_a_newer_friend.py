"""U3, U4 (docs/recovery.md): friends that you made after the backup come back with the catch-up.

1. A clinic on 0.7 has one friend, and makes a backup. It then becomes a friend of the hub, which is its only way to the office.
2. It is ruined. The spare machine has 0.6, which restores the backup and runs for 15 s. The spare is then upgraded.
3. The office writes to the clinic.

Right: the hub is the clinic's friend again, and the letter arrives.
FAULT_CONTROL=1 upgrades the spare before the restore.
"""
import time

from handrig import VOLTMESH, befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, release

clinic, neighbour, hub, office = nodes = [Host(name) for name in ("clinic", "neighbour", "hub", "office")]
befriend(clinic, neighbour), befriend(hub, office)
boot(*nodes)
backup = clinic.backup()
befriend(clinic, hub)
need(until(30, lambda: clinic.links().get("hub")), "the clinic links to the hub")
deliver(office, clinic, [b"before"])
time.sleep(4)
clinic.ruin()
clinic.program = [VOLTMESH if CONTROL else release("FAULT_OLD6")]
clinic.cli("restore", backup)
clinic.start()
if not CONTROL:
    time.sleep(15)
    print("on 0.6:", clinic.status().get("warnings"))
    clinic.install()
need(until(60, clinic.is_open), "the clinic catches up")
time.sleep(10)
letter = office.offer(clinic, b"after")["id"]
until(40, lambda: office.state(letter) == "delivered")
verdict(clinic.links().get("hub") and office.state(letter) == "delivered",
        f"the clinic's friends are {clinic.links()}, its warnings {clinic.status().get('warnings')}, and the office's letter is {office.state(letter)}")

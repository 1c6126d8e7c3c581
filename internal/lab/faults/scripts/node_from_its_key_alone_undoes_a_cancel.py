"""N9, promise 2 (docs/recovery.md): with node.key and no backup, repeat the steps for joining, and "add every friend again within 30 days".

1. A clinic with the friend `old` accepts a letter for a home that is off, and takes three letters.
2. `old` goes off. The clinic adds the friend `new`. It cancels the letter, which "never left this node", acknowledges the three, and takes two more.
3. The clinic's machine is ruined. Only node.key is saved. `old` and the home come back. `new` has been on all the time, and dials the clinic.
4. The owner repeats init and join, adds `old`, and starts the node. She adds `new` 30 s later.

Right: the cancelled letter never arrives, and the three do not come again. (A node that is restored from a backup with only `old` in it does that.)
FAULT_CONTROL=1 restores such a backup in step 4, in place of init and join. FAULT_CASE=both adds both friends before the start, and holds too.
FAULT_CASE=image puts back an image from step 1 and empties data/, as the manual says for an image. FAULT_CASE=folder puts back a copy of the whole folder.
"""
import os
import shutil
import time

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, authority, boot, deliver, need

clinic, old, new, home, office = nodes = [Host(n) for n in ("clinic", "old", "new", "home", "office")]
for a, b in ((clinic, old), (old, new), (new, office), (office, home), (old, office)):
    befriend(a, b)
boot(*nodes)
backup = clinic.backup()
clinic.stop()
shutil.copytree(clinic.dir, tmp() / "image", ignore=None if os.environ.get("FAULT_CASE") == "folder" else shutil.ignore_patterns("data"))
boot(clinic)
home.stop()
letter = clinic.offer(home, b"give 10 units", "1h")["id"]
deliver(office, clinic, [b"read %d" % i for i in range(3)])
time.sleep(3)
old.stop()
befriend(clinic, new)
need(until(30, lambda: clinic.links().get("new")), "the new link")
time.sleep(3)
need("never left" in clinic.attempt("cancel", letter)[1], "the cancel comes in time")
need(len(clinic.inbox()) == 3 and clinic.ack() == 200, "the acknowledgement")
deliver(office, clinic, [b"unread 0", b"unread 1"])
need(until(30, lambda: clinic.status()["mail"]["covered"]), "a friend has copies of all")
time.sleep(3)
key = (clinic.dir / "node.key").read_text()
clinic.ruin()
old.start(), home.start()
need(until(40, lambda: old.links().get("new") and home.ready()), "old and the home are back")
if CONTROL:
    clinic.cli("restore", backup)
elif os.environ.get("FAULT_CASE") in ("image", "folder"):
    shutil.copytree(tmp() / "image", clinic.dir)
else:
    clinic.dir.mkdir()
    (clinic.dir / "node.key").write_text(key)
    clinic.cli("join", authority("enroll", clinic.cli("init", "clinic", "--listen", clinic.address, "--api", f"127.0.0.1:{clinic.api}")))
    clinic.add(old)
    if os.environ.get("FAULT_CASE") == "both":
        clinic.add(new)
clinic.start()
time.sleep(30)
first = clinic.unread()
clinic.add(new)
time.sleep(15)
print(*clinic.said("caught up", "catching up"), sep="\n")
verdict(home.unread() == [] and first == [b"unread 0", b"unread 1"],
        f"the letter that was cancelled is {clinic.state(letter)}, and the home has {home.unread()}; the clinic's inbox had {first}, and with both friends {clinic.unread()}")

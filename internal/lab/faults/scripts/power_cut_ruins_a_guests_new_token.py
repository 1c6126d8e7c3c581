"""docs/people.md: a person's token works until she is renewed or removed. docs/recovery.md: "After a power cut or a crash, just start the node again."

Steps: a shelter's folder is on ext4, with the default options. `person add` prints Ana's token, and she gets a letter.
Ten seconds later the power fails: the disk is copied as it stands, and the node starts from that copy.
Right: her token reads her letter. FAULT_CONTROL=1 runs `sync` before the cut.
"""
import atexit, shutil, subprocess, time
from handrig import Node, befriend, private_namespaces, sh, tmp, verdict
private_namespaces()
from clients7_rig import api, deliver, need, texts
from couriers_rig import CONTROL, on, up

shelter, clinic = Node("shelter"), Node("clinic")
befriend(shelter, clinic)
card, copy, aside = tmp() / "card.img", tmp() / "copy.img", tmp() / "aside"
sh("truncate", "-s", "64M", card)
sh("mkfs.ext4", "-q", "-b", "4096", card)
mount = tmp() / "card"
mount.mkdir()
sh("mount", "-o", "loop", card, mount)
atexit.register(lambda: (shelter.kill(), subprocess.run(["umount", "-l", mount])))
shelter.dir = mount / shutil.move(str(shelter.dir), str(mount / "node"))
sh("sync", "-f", mount)
up(shelter, clinic)
token = shelter.cli("person", "add", "ana").split()[0]
deliver(clinic, "ana@shelter", b"your son is safe")
need(api(shelter, "GET", "/v1/inbox", token=token)[0] == 200, "her token works")
time.sleep(10)
if CONTROL:
    sh("sync", "-f", mount)
shelter.kill()
sh("cp", "--sparse=always", card, copy)
sh("umount", mount)
sh("mount", "-o", "loop", copy, mount)
on(shelter)
code, page = api(shelter, "GET", "/v1/inbox", token=token)
print((shelter.dir / "person-ana.toml").read_bytes()[-40:], [line for line in shelter.log.read_text().splitlines() if "token" in line][:1], shelter.status()["warnings"], sep="\n")
verdict(code == 200 and texts(page) == ["your son is safe"], f"after the power cut her token gets {code}")

"""D5, docs/promises.md: `unknown` only if the destination lost history after the message left; "mail that was under way".

Steps: a farm has written to a clinic. The clinic is restored from a backup, with its friend sound, and starts. Two seconds after it has linked,
the farm writes to it with couriers. Four seconds later, still catching up, the clinic is restarted in order.
Right: the message is delivered.
FAULT_CASE=unasked: no couriers, and the farm has ask_first = false. FAULT_CONTROL=1: no restart.
"""
import os
import shutil
import time

from handrig import private_namespaces, tmp, until, verdict

private_namespaces()
from couriers_rig import CONTROL, chain, deliver, offer, up

os.environ["VOLTMESH_PASSPHRASE"] = "five quite random little words"
unasked = os.environ.get("FAULT_CASE") == "unasked"
farm, harbor, mast, clinic = chain("farm", "harbor", "mast", "clinic")
if unasked:
    settings = farm.dir / "voltmesh.toml"
    settings.write_text("ask_first = false\n" + settings.read_text())
up(farm, harbor, mast, clinic)
clinic.cli("backup", tmp() / "clinic.backup")
deliver(farm, clinic, b"hello")
time.sleep(1)
clinic.kill()
shutil.rmtree(clinic.dir)
clinic.cli("restore", tmp() / "clinic.backup")
clinic.start()
until(20, lambda: clinic.links().get("mast"))
time.sleep(2)
id = offer(farm, clinic, b"we are safe", more=f"&couriers={str(not unasked).lower()}")
time.sleep(4)
if not CONTROL:
    clinic.process.terminate(), clinic.process.wait(), clinic.start()
until(60, lambda: farm.state(id) != "pending")
state, arrived = farm.state(id), until(8, lambda: b"we are safe" in clinic.inbox()) is not None
verdict(state == "delivered" and arrived, f"a message written 2 s after the restored node linked is {state}, and {'arrived' if arrived else 'never arrived'}")

"""docs/tokens.md: a token that the owner makes is in force until she revokes it.

A clinic's card is copied on 9ca07a8 (FAULT_OLD5). The node is upgraded, gets a screen's token, and is copied again. Later she puts the older copy back by
mistake, adds a phone's token and starts the node. Then she puts the newer copy back.

Right: the phone's token works on the older copy, and the screen's on the newer one. FAULT_CONTROL=1 leaves out the older copy.
"""
import shutil

from handrig import private_namespaces, tmp, verdict

private_namespaces()
from causes_rig import api
from couriers_rig import CONTROL, chain, deliver, off, on, up
from restores_rig import OLD, covered, upgrade


def copy(name: str) -> None:
    off(clinic)
    shutil.copytree(clinic.dir, tmp() / name)
    on(clinic)


def put_back(name: str) -> None:
    clinic.kill()
    shutil.rmtree(clinic.dir)
    shutil.copytree(tmp() / name, clinic.dir)


def status_with(token: str, letter: bytes) -> int:
    deliver(harbor, clinic, letter)
    covered(clinic)
    return api(clinic, "GET", "/v1/inbox", token=token)[0]


clinic, harbor = chain("clinic", "harbor")
clinic.program = [OLD]
up(clinic, harbor)
copy("older")
upgrade(clinic)
screen = clinic.cli("token", "add", "screen", "--can", "read").split()[0]
codes = {"screen at first": status_with(screen, b"one")}
copy("newer")
if not CONTROL:
    put_back("older")
    phone = clinic.cli("token", "add", "phone", "--can", "read").split()[0]
    on(clinic)
    codes["phone"] = status_with(phone, b"two")
put_back("newer")
on(clinic)
codes["screen"] = status_with(screen, b"three")
verdict(set(codes.values()) == {200}, f"the tokens get {codes}")

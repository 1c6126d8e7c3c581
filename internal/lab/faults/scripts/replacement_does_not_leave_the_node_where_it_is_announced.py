"""N5: "The old keys are out once ... any node is given this certificate with voltmesh announce", says `network enroll --replace`.

1. A clinic's machine is stolen, and still runs. A neighbour's only friend is that clinic.
2. The authority gives the name to new keys. Their machine is not installed yet, so the certificate is announced at the neighbour.
3. The office writes to the clinic.

Right: announce fails, as it does for a revocation, or the stolen machine does not get the letter.
FAULT_CONTROL=1 announces at the hub.
"""
import time

from handrig import VOLTMESH, befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from names7_rig import CONTROL, Host, authority, boot, town

mast, hub, office, stolen = nodes = town("office", "clinic")
neighbour = Host("neighbour")
befriend(neighbour, stolen)
boot(*nodes, neighbour)
certificate = authority("enroll", sh(VOLTMESH, "init", "clinic", "--dir", tmp() / "new"), "--replace")
said = (hub if CONTROL else neighbour).attempt("announce", certificate)
time.sleep(30)
letter = office.send(stolen, b"the patients' list")
until(10, stolen.unread)
verdict(said[0] != 0 or not stolen.unread(), f"announce gives {said}; 30 s later a letter is {office.state(letter)}, and the stolen machine has {stolen.unread()}")

"""FW3, docs/tokens.md: a token or a forward that the owner makes is in force until she revokes it.

A clinic's card is copied on 9ca07a8 (FAULT_OLD5), and the node is upgraded. Later the card dies, and she puts the copy back. Before she starts the node
she writes a fresh api.token, adds a phone's token with the new program, and adds a forward. None of them has ever been revoked.

Right: all three work once the node has caught up. FAULT_CONTROL=1 copies the card after the upgrade.
"""
import shutil
import time

from handrig import private_namespaces, tmp, until, verdict

private_namespaces()
from causes_rig import Hook, api, set_forwards
from couriers_rig import CONTROL, chain, deliver, off, on, up
from restores_rig import OLD, covered, upgrade

clinic, harbor = chain("clinic", "harbor")
clinic.program, hook, fresh = [OLD], Hook(), "a-fresh-token-of-enough-characters"
up(clinic, harbor)
if CONTROL:
    upgrade(clinic)
    covered(clinic)
off(clinic)
shutil.copytree(clinic.dir, tmp() / "card")
on(clinic)
upgrade(clinic)
deliver(harbor, clinic, b"hello")
covered(clinic)
clinic.kill()
shutil.rmtree(clinic.dir)
shutil.copytree(tmp() / "card", clinic.dir)
(clinic.dir / "api.token").write_text(fresh + "\n")
phone = clinic.cli("token", "add", "phone", "--can", "read").split()[0]
set_forwards(clinic, {"name": "pager", "webhook": hook.url()})
on(clinic)
time.sleep(8)
deliver(harbor, clinic, b"need insulin")
paged = until(15, lambda: any(item.get("text") == "need insulin" for item in hook.items())) is not None
codes = [api(clinic, "GET", "/v1/inbox", token=token)[0] for token in (fresh, phone)]
verdict(codes == [200, 200] and paged, f"her fresh api.token gets {codes[0]}, the new phone's {codes[1]}, and the new forward got the letter: {paged}")

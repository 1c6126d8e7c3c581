"""docs/recovery.md: "What you revoked after the backup stays revoked... If you replaced `api.token`, the node writes a new one." (S4)

A clinic is restored from a backup whose token was replaced since, so the node writes a new one. The owner makes a new backup. Later that token leaks, and
she replaces it as the guide says: she writes another and restarts. The machine is ruined, and restored from the new backup.

Right: the leaked token gets 401. FAULT_CONTROL=1 restarts the node once more while it has the token that it wrote.
"""
import time

from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from doors_rig import ask
from operator_rig import CONTROL, Host, boot, need, settle

clinic, harbor = Host("clinic"), Host("harbor")
befriend(clinic, harbor)
boot(clinic, harbor)
file = clinic.dir / "api.token"


def back_up_replace_and_restore(new: str) -> tuple[str, int]:
    """Returns the token that was replaced, and what it gets after the catch-up."""
    old, backup = file.read_text().strip(), clinic.backup()
    clinic.stop()
    file.write_text(new + "\n")
    boot(clinic)
    need(ask(clinic, "GET", "/v1/inbox", token=old)[0] == 401, "the replaced token is refused")
    time.sleep(2)
    need(until(30, lambda: clinic.status()["mail"]["covered"]), "the friend has a copy of everything")
    clinic.ruin()
    clinic.cli("restore", backup)
    clinic.start()
    time.sleep(10)
    settle(clinic)
    codes: list[int] = []  # a node that finds its token revoked starts again with a new one, and meanwhile answers 503 or not at all
    until(10, lambda: codes.append(ask(clinic, "GET", "/v1/inbox", token=old)[0]) or codes[-1] not in (0, 503))
    return old, codes[-1]


need(back_up_replace_and_restore("the-second-token-of-the-clinic")[1] == 401, "the first restore writes a new token")
if CONTROL:
    clinic.stop()
    boot(clinic)
_, code = back_up_replace_and_restore("the-fourth-token-of-the-clinic")
verdict(code == 401, f"after the second restore the replaced token gets {code}")

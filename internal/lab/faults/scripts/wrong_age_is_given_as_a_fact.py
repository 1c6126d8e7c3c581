"""docs/api.md, Ages: an age is right unless it comes with `age_is`.

A router gets a letter from a harbor and one from a farm on 0c78beb7 (FAULT_OLD6), writes to the farm, and to a clinic that is off.
All then stop, and the router starts with a clock that is an hour ahead. FAULT_CASE=older has the farm run 9ca07a8.

Right: at first only the farm's letter is an estimate, and the farm reads a right age. After the restart the inbox and the outbox give only estimates.
"""
import time

from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from guards_rig import set_time_of_day
from limits_rig import off
from operator_rig import Host, boot, deliver, release, settle
from plain_rig import CASE

router, harbor, farm = Host("router"), Host("harbor"), Host("farm", release("FAULT_OLD5" if CASE else "FAULT_OLD6"))
befriend(router, harbor)
befriend(router, farm)
boot(router, harbor, farm)
began = time.monotonic()
deliver(router, farm, [b"is the road open?"])
deliver(harbor, router, [b"the boat leaves in 30 minutes"])
deliver(farm, router, [b"it is"])
router.call("/v1/send/clinic", b"need insulin")


def accuracies() -> list[str]:
    return [m.get("age_is", "") for path in ("/v1/inbox", "/v1/outbox") for m in router.call(path)[1].get("messages", [])]


before, at_farm, true = accuracies(), farm.call("/v1/inbox")[1]["messages"][0]["age_s"], time.monotonic() - began
for node in (router, harbor, farm):
    off(node)
router.start()
set_time_of_day(router, 3600)
harbor.start()
farm.start()
settle(router, harbor, farm)
until(30, lambda: len(accuracies()) == 3)
after, printed = accuracies(), router.cli("inbox") + router.cli("outbox")
verdict(before == ["", "estimated", ""] and abs(at_farm - true) < 2 and after == ["estimated"] * 3 and printed.count("about ") == 3,
        f"the ages were {before}, and then {after}; the farm gave {at_farm} s for {true:.1f} s; the commands print {printed!r}")

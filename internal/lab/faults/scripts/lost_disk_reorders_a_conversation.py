"""P16, B5: entries come oldest first, and a sender's messages keep their order.

Letters 1 and 2 are read, and emptied from the inbox. The node restarts, and its clock is then 10 minutes behind, as on a board with no battery.
Letters 3 and 4 come, and are emptied too. The node loses data/, catches up, and the owner presses Start.

Right: the page shows 1, 2, 3, 4, as it did before. FAULT_CONTROL=1 leaves the clock alone.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off, wipe
from people_rig import CONTROL, api, body_of, book, deliver, need, pair, read_on_the_page, up
from guards_rig import set_time_of_day

home, shelter = pair()
up(home, shelter)


def shown() -> list[int]:
    return [int(body_of(e)) for e in book(shelter)[0] if e["kind"] == "received"]


def take(*numbers: int) -> None:
    deliver(home, "shelter", [b"%d" % n for n in numbers])
    need(until(10, lambda: numbers[-1] in shown()), "the page has them")
    read_on_the_page(shelter)
    need(api(shelter, "POST", "/v1/inbox/ack-read")[0] == 200, "Empty the inbox")
    time.sleep(3)


need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")
take(1, 2)
off(shelter)
up(shelter)
if not CONTROL:
    set_time_of_day(shelter, -600)
take(3, 4)
before = shown()
wipe(shelter)
up(shelter)
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start again")
until(15, lambda: len(shown()) == 4)
verdict(shown() == before == [1, 2, 3, 4], f"the page showed {before}, and after one lost disk shows {shown()}")

"""P16, B5: entries come oldest first, and a sender's messages in send order.

A busy shelter gets three letters from a home, loses data/, catches up, and 5 s later gets three more. Its owner presses Start, reads them and presses
"Empty the inbox". Another day data/ is lost again, the node catches up, and Start is pressed again.

Right: the page has the six in order. FAULT_CONTROL=1 has a plain restart in place of the first loss.
"""
import shutil
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from people_rig import CONTROL, api, body_of, book, deliver, inbox, need, pair, read_on_the_page, up

home, shelter = pair()
up(home, shelter)
letters = [b"step %d" % i for i in range(6)]


def shown() -> list[bytes]:
    return [body_of(e) for e in book(shelter)[0] if e["kind"] == "received"]


def press_start() -> None:
    need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")


def restart(lose: bool) -> None:
    shelter.kill()
    for entry in (shelter.dir / "data").iterdir() if lose else []:
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    up(shelter)


deliver(shelter, "home", [b"news"] * 100)
deliver(home, "shelter", letters[:3])
restart(lose=not CONTROL)
time.sleep(5)
deliver(home, "shelter", letters[3:])
press_start()
need(until(10, lambda: shown() == letters), "the page has them in order")
read_on_the_page(shelter)
need(api(shelter, "POST", "/v1/inbox/ack-read")[0] == 200 and not inbox(shelter)[0], "Empty the inbox")
restart(lose=True)
press_start()
until(15, lambda: len(shown()) == 6)
verdict(shown() == letters, f"the page has {shown()}")

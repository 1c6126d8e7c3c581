"""K1, P12, P16: a node with an empty disk gives no wrong answer, conversations included, and a gap marks where entries may be missing.

A home has sent 20 texts from its page. It loses its disk, and opens over 48 kbit/s. The link is then cut, and the owner presses Start.

Right: 20 s later the conversations have the 20 texts, or get 503, or show a gap or trouble. FAULT_CONTROL=1 waits until it is covered before the cut.
"""
import time

from handrig import private_namespaces, verdict

private_namespaces()
from history_rig import api, shown, town, write
from plain_rig import CONTROL, lose_disk, mail, need, up, within

home, hub, clinic, wire = town()
up(home, hub, clinic)
texts = write(home, clinic, 20, 8000)
wire.set(kbit_s=48)
lose_disk(home)
home.start()
within(150, lambda: mail(home).get("covered" if CONTROL else "caught_up"), "the home opens")
wire.set(cut=True)
need(api(home, "PUT", "/v1/conversations")[0] == 200, "Start")
time.sleep(20)
got, page = shown(home)
print(home.status().get("warnings"), mail(home), api(home, "DELETE", "/v1/conversations/nobody"))
verdict(got in (None, texts) or bool(page.get("trouble")) or any(e["kind"] == "gap" for e in page["entries"]), f"{len(got or [])} of 20 texts: {str(page)[:250]}")

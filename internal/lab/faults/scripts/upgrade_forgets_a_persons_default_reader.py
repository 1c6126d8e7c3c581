"""U5 (an upgrade keeps cursors) and the named readers: mail is freed only once every reader has it, and default is one once it has acknowledged.

On 9ca07a8, ana reads and acknowledges her mail with no reader name. The node is upgraded. A program of hers starts to read as "archive".
Three letters come, and archive acknowledges them.

Right: ana still gets the three. FAULT_CONTROL=1 leaves the upgrade out: all runs on the new program (or with FAULT_CASE=old on 9ca07a8).
FAULT_CASE=forward adds a webhook for her in place of the reader.
"""
from handrig import private_namespaces

private_namespaces()
import time
from couriers_rig import CASE, CONTROL, chain, up
from restores_rig import Hook, OLD, api, need, reload, set_forwards, sh, take, until, upgrade, verdict

home, shelter = chain("home", "shelter")
if not CONTROL or CASE == "old":
    shelter.program = [OLD]
up(home, shelter)
ana = sh(*shelter.program, "person", "add", "ana", "--dir", shelter.dir).split()[0]


def write(text):
    id = home.call("/v1/send/ana@shelter", text)[1]["id"]
    need(until(30, lambda: home.state(id) == "delivered"), "her mail is delivered")
    return id


need([write(b"hello")] == take(shelter, token=ana), "she reads her mail")
upgrade(shelter) if CASE != "old" else None
if CASE == "forward":
    set_forwards(shelter, {"name": "archive", "webhook": Hook().url(), "person": "ana"})
    reload(shelter)
else:
    take(shelter, "reader=archive", ana)
sent = [write(b"letter %d" % n) for n in range(3)]
time.sleep(2)
if CASE != "forward":
    need(take(shelter, "reader=archive", ana) == sent, "archive reads them")
time.sleep(5)
got = take(shelter, token=ana)
verdict(got == sent, f"ana's own reader got {len(got)} of 3 delivered letters; her conversations: {str(api(shelter, 'GET', '/v1/conversations', token=ana))[:150]}")

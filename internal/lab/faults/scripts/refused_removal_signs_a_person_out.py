"""G2: a refusal means that the node has not acted. S4: 401 is for a token that is missing, wrong or revoked.

Ana has her page open, in Chromium. The shelter's disk fails its syncs for a while. Meanwhile the owner tries to remove her, and gets 507.

Right: her page is still signed in, as her token still works.
FAULT_CONTROL=1 does not try to remove her. It needs chromium and strace.
"""
import atexit
import subprocess
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from doors_rig import Browser
from people_rig import CONTROL, api, need, pair, up

home, shelter = pair()
up(home, shelter)
ana = shelter.cli("person", "add", "ana").split()[0]
page = Browser(f"http://127.0.0.1:{shelter.api}/#token={ana}")
need(until(60, lambda: page.value("document.getElementById('name')?.textContent") == "ana@shelter"), "her page opens")
strace = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-p", str(shelter.process.pid), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EIO"],
                          stderr=subprocess.DEVNULL)
atexit.register(strace.kill)
need(until(30, lambda: api(shelter, "POST", "/v1/send/home", b"x")[0] == 507), "the disk fails")
time.sleep(5)
if not CONTROL:
    need(until(20, lambda: api(shelter, "DELETE", "/v1/people/ana")[0] == 507), "the removal is refused")
strace.terminate()
strace.wait()
need(until(60, lambda: api(shelter, "POST", "/v1/send/home", b"x", ana)[0] == 202), "her token works")
out = until(5, lambda: page.value("localStorage.getItem('token') === null")) is not None
verdict(not out, f"her token works, and her page {'has dropped it, and asks for her link' if out else 'is signed in'}")

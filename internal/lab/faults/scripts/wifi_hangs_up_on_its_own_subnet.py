"""TK7: `wifi on` serves the house. docs/tokens.md: "With `--address HOST:PORT` it answers anyone who reaches that address."

The house's Wi-Fi has 100.64.1.0/24, as some community and shelter networks do. Node and phone are both on it (here on a private loopback).
FAULT_CASE=named gives `--address 0.0.0.0:7119`.
Right: the phone is answered, and `wifi on` prints an address that a phone can use.
FAULT_CONTROL=1 uses 192.168.1.0/24.
"""
import http.client

from handrig import Node, befriend, private_namespaces, sh, verdict

private_namespaces()
from doors_rig import CASE, CONTROL, up

net = "192.168.1" if CONTROL else "100.64.1"
sh("ip", "address", "add", f"{net}.2/24", "dev", "lo")
clinic, home = Node("clinic"), Node("home")
befriend(clinic, home)
up(clinic, home)
printed = home.cli("wifi", "on", *(["--address", "0.0.0.0:7119"] if CASE == "named" else []))
phone = http.client.HTTPConnection(f"{net}.2", 7119, timeout=10, source_address=(f"{net}.50", 0))
try:
    phone.request("GET", "/")
    got = phone.getresponse().status
except (OSError, http.client.HTTPException) as error:
    got = repr(error)
verdict(got == 200, f"the phone gets {got}; wifi on printed {printed!r}; warnings: {home.status().get('warnings')}")

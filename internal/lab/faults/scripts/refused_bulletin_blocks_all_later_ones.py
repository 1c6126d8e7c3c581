"""FW3, FW10: a forward passes bulletins on, and what its server refuses can be skipped.

A mail server's spam filter refuses one bulletin for good (550), which is in force for a day. The owner runs the manual's command to skip it.
The office then sends "leave the shore now".

Right: the server gets that within 45 s.
FAULT_CONTROL=1 has the filter refuse a letter with the same text instead.
"""
from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
import email
from aiosmtpd.controller import Controller
from operator_rig import CONTROL, Host, boot, need
from people_rig import set_forwards
from warnings_rig import allow

taken = []


class Filter:
    async def handle_DATA(self, server, session, envelope):
        text = email.message_from_bytes(envelope.content).get_payload(decode=True)
        if b"FREE" in text:
            return "550 5.7.1 looks like spam"
        taken.append(text)
        return "250 ok"


Controller(Filter(), hostname="127.0.0.1", port=23025).start()
office, clinic = Host("office"), Host("clinic")
befriend(office, clinic)
set_forwards(clinic, {"name": "email", "smtp": "smtp://127.0.0.1:23025", "to": "desk@clinic.example"})
boot(office, clinic)
allow(office)
office.cli(*(["send", "clinic"] if CONTROL else ["bulletin", "--for", "24h"]), "FREE sandbags at the school")
need(until(20, lambda: "550" in str(clinic.status().get("warnings"))), "the server refuses nothing")
skip = clinic.attempt("inbox", "--reader", "email", "--ack")
office.cli("bulletin", "leave the shore now", "--for", "1h")
took = until(45, lambda: b"leave the shore now" in taken)
verdict(took is not None, f"the skip gives {skip}; the server has {taken}; warnings: {clinic.status().get('warnings')}")

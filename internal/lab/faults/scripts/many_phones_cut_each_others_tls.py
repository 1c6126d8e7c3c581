"""O10, TK7, docs/people.md: the Wi-Fi keeps 512 connections, and a shelter has up to 1,000 people.

50 phones open the link that `wifi on` prints at about one time, with a browser's six connections each. A browser's TLS greeting has about 1,800 bytes.
The Wi-Fi is crowded, so each request comes 1 s after its connection, in one piece.
Right: all 300 get the page.
FAULT_CONTROL=1 uses http://.
"""
import asyncio
import collections
import ssl

from handrig import Node, befriend, private_namespaces, verdict

private_namespaces()
from doors_rig import CONTROL, up

shelter, home = Node("shelter"), Node("home")
befriend(shelter, home)
up(shelter, home)
secure = shelter.cli("wifi", "on").startswith("https") and not CONTROL
context, hello = ssl._create_unverified_context(), ssl.MemoryBIO()
try:
    context.wrap_bio(ssl.MemoryBIO(), hello).do_handshake()
except ssl.SSLWantReadError:
    context.set_alpn_protocols(["http/1.1"] + ["x" * 49] * ((1800 - hello.pending) // 50))


async def visit() -> str:
    try:
        reader, writer = await asyncio.open_connection("127.0.0.1", 7119, ssl=context if secure else None)
        await asyncio.sleep(1)
        writer.write(b"GET / HTTP/1.1\r\nHost: node\r\n\r\n")
        return (await reader.readline()).decode().strip() or "cut off"
    except OSError:
        return "cut off"


async def crowd() -> list[str]:
    return await asyncio.gather(*(visit() for _ in range(300)))

got = collections.Counter(asyncio.run(crowd()))
verdict(got["HTTP/1.1 200 OK"] == 300, str(dict(got)))

# Bounding the API's connections and memory

**The problem.** The API counted connections and nothing else. On real processes, 1,100 clients that kept their connection after one call
to `/healthz` locked every sender out, and 300 slow readers of a page of 64 large messages took 1.4 GiB.

**Connections.** One list holds every connection that is not in a call with the token, the oldest first, and a new connection
takes the place of its head. A separate, smaller limit for strangers was not built: every client is a stranger until its header is read, and on
one thread a burst is accepted before any of it is read. A header of short keys takes many times its size once parsed, so unfinished
headers have a limit of their own. They count only when the parser asks for more, so an ordinary request never counts.

**Memory.** Only the last of these was built. The others were reasoned.

| Design | Why it lost |
|---|---|
| A few whole pages at a time | A good reader waits behind each slow one for its full minute. |
| Stream each page a message at a time | The bound is still 64 KiB and its buffers for each of 1,024 connections, and every short message costs a turn at the core. |
| Cut off the oldest holder whenever memory is short | Five good readers of large pages cut each other off. |
| One semaphore; pages of one message while it is short; a client that is slow while others wait is cut off | Chosen. |

With it, on real processes, the 300 slow readers take the node from 16 to 52 MiB, and a send meanwhile takes 0.1 s. The send after 1,100
idle connections gets 202 at once.

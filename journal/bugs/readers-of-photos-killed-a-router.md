# Readers of photos killed a small router

**Found by** a tester, on real processes. Version 0.7 has it too.

**How it showed.** Four programs read 200 photos at once from a router of 32 MiB. The node took 36.8 MiB, and was killed at each start while they went on.

**Cause.** Answers shared 16 MiB on any machine, which is three pages of the inbox. Only the bodies of requests followed the node's budget.

**Fix.** Answers get half of the memory for mail, and at least 5.3 MiB. A page of the inbox takes about a third of that, with 1 MiB of bodies on a router. The same run takes 24.7 MiB.

**The first form** kept pages of 4 MiB. A second tester showed that any open page then cut a slow reader off at each try, so that it never got its mail. The second cut pages to 24 messages, however short, and a test whose reader took one page for each batch fell behind.

**Tests.** The scripts `readers_of_photos_kill_a_small_router` and `open_page_starves_a_routers_slow_reader`.

# One lost disk took what the page had freed

**Found by** a tester (a model): `kl4_one_lost_disk_takes_the_conversations` and `mounting_a_stick_hides_the_conversations`.

**How it showed.** 0 of 5 letters came back, though the status had said `covered`.

**Cause.** Only sent lines had notes in the log.

**Fix.** The page gives a received message a note before it frees it. Doing so when it is read was considered, but would send all mail to friends twice, also where the inbox is never emptied.

**Test.** `TestWhatThePageFreedOutlivesTheDisk`.

**Cost and what is left.** Emptying the inbox waits for those copies. A catch-up fetches them before the node opens: up to 8 MiB for a page, and 64 MiB in all. What a program frees gets none.

# Old batches' copies hold up new mail on a link that is slower than stated

**Found by** the full test run: `TestACatchUpJustAfterABusySpellFetchesLittleHandledMail` failed from 844b06ba on. Letters were pending for 33 s after a catch-up.

**Cause.** How much of the old batches a friend is given at once went by the link's stated rate alone. The test's links are stated as 100 Mbit/s, and carry 128 kbit/s.
So a refill took the whole window of 128 KiB, and each new note or verdict waited 10 s behind it. Before 844b06ba the letters took up to 12 s. That commit only moved the timing, so that they needed three such waits.

**Fix.** A friend is given 4 KiB of old batches, and as much again as it has synced in about the last half second. That grows with each round trip. On twelve seeds the letters now take under 9 s.

**Cost.** A refill needs a few round trips to reach full speed.

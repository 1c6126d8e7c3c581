# A shared radio held mail up for minutes (F173, KU2, KU20)

**Found by** a tester of 0.7, on real processes. KU2 and KU20 were in this journal. Figures are simulated.

| It showed as | Cause | Fix | Before; after |
|---|---|---|---|
| Other people's frames kept a link down after a fade. | A quarter of random frames look like short packets, and each counted as a station. Dials in vain are spaced by that count. | A lone packet counts only if it follows one with the same index and a slightly lower number. A train counts if all of it parses. Old voices are dropped at any frame. | Up to 104 s; under 30 |
| An offer got no answer once the only friend had faded on a busy channel. | A friend counts as answering for twice the medium's wait, so that no third gets a copy. The client waited for that too. | If no friend that owes an answer has made progress for 30 s, records are confirmed with no copy. The friend still counts as answering, so no further copy is sent, and the letter still waits to be safe. | 117 to 136 s; 30 |
| A restart beside friends that were all off kept mail closed. | The start waited for three dials of each friend, and each dial for a random silence. | While no station is heard, dials follow each other after three exchanges, and the start ends after 27 s of that. Otherwise the old wait holds, and the status gives that as the cause. At first any frame since the boot counted, so the friends' last ones kept mail closed. | 184 to 320 s; at most 27 |
| KU2: an old image went unnoticed on a crowded channel, if a friend that had just restarted answered first. | Such an answer ended the wait even if it knew less than the disk, so that a blackout ends quickly. | That no longer holds if the node hears more sessions than the handshakes that it has heard explain, since this is then no blackout. Going by the first session alone missed 2 of 8 seeds. | 7 of 8 seeds; none |
| KU20: `bad_packets` counted others' frames. | | No frame of a radio counts, since it may be anybody's. | |

**Tests.** `outage_test.go` and `image_test.go` in `internal/lab/thin`. They replace the tester's three scripts, which take minutes and need modems that are on time.

**Cost.** A client on a crowded or rationed channel can get `copies: 1` where it would have waited for a copy. After a blackout, a node that starts later than its friends, and wrote just before, waits for all its dials.
On a silent channel with more friends than 27 s can dial, about 12 at 5.5 kbit/s, the others are not asked before mail opens. An answer that knows as much as the old image still ends the wait: the limit now says so.

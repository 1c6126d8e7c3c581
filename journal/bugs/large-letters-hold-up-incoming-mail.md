# Short mail to a node waits behind its own large letters

- **Found by** the tester `t2-mesh`, as a lead: behind letters of 60 kB on links of 10 to 20 kbit/s, short mail was still missing when its runs ended. (T5, O7, KA51)
- **It is late, and not stuck.** Its five seeds were played again on real processes, with a longer wait. All 170 letters arrived, the last 208 s after the links had steadied.
- **Cause.** An entry can be read once it is safe, which takes a copy of each batch before it. The node's own letters are among those, and 60 kB needs 48 s of 10 kbit/s.
  With no rate set nothing limits what is accepted but the 8 calls that may wait, so more of them lie ahead.

| Simulated: a short letter to a node with one link of 10 kbit/s | Seconds |
|---|---|
| Alone | 1.3 |
| Behind one letter of 60 kB, urgent or not | 55 |
| The same, with a second friend on 1 Mbit/s | 3.6 |
| The slowest in an hour of such letters, each offered when the last is answered: with the rate set, and without | 111 to 168, 180 to 329 |
| The same with a quarter of the packets lost | 205 to 366, 363 to 838 |
| The slowest if one is offered every 10 s for 10 minutes, answered or not: with the rate set, and without | 55 to 63, 798 to 1,004 |

- **Fix.** The log's rules stay as they are. A body whose copy would put the log 7 s behind is *staged*: the offer is admitted, its pieces go to two friends beside the log's copies, and only then is the letter written.
  Its batch has each piece as a patch, so it takes 6% of the time. A friend keeps pieces only in memory, and asks for the whole batch if it lacks one. The offer has had no answer until then, so a kill loses nothing that was confirmed.
  Later offers to that name wait behind it. Asking for it by its id, an alert to its name or its deadline has it written at once. A further large offer gets 429 while 20 s of pieces wait.
  With no rate set, a node goes by the rate at which the friend has acknowledged its stream. If every friend that is linked holds the pieces, the body does not cross those links again (KA50).

| Simulated, one run each: a letter of 60 kB, and short ones every 10 s | It arrives, s | Slowest short letter in | Slowest answer to a short offer (KA47) |
|---|---|---|---|
| One link of 10 kbit/s, rate set | 65, now 69 | 55, now 4.1 | 55, now 2.6 |
| Not set | 127, now 76 | 59, now 6.0 | 59, now 5.3 |
| One of 32, not set | 39, now 22 | 19, now 2.3 | 19, now 0.9 |
| Two of 10, set | 84, now 66 | 53, now 3.4 | 53, now 2.5 |
| Three of 1,000, not set | 1.0, now 1.35 | 0.55, now 0.1 | 0.7, now 0.05 |

- **Cost.** A staged copy takes 2 to 7% more bytes. A friend may hold 256 KiB more for each owner. The first large letter on a fast link with no rate can take a round trip more.
- **Not covered.** Friends on earlier releases or that restart meanwhile, an alert's body, a trim that carries a large body forward, and an incoming body that came by several slow links. At 4 kbit/s one short letter still took 39 s.
- **Wrong guesses.** It was thought that an entry would have to be shown before the log is safe up to it. Timing the stream from an acknowledgement made 10 kbit/s look like 109. The rereading of a friend's clock began a new session just as the next offer came, which was then logged whole.
- **Tests.** `TestShortMailIsOnTimeAtANodeThatSendsALargeLetter`, `TestAShortOfferIsAnsweredWhileALargeLetterIsCopied`, `staged_test.go`, and the script `photo_holds_up_short_mail_on_a_slow_link`.

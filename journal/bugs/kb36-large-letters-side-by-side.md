# KB36: large letters that shared a slow link all ended late

- **Found by** the survey, seed 62 at 100 nodes. An outage strands about 1,100 letters of 16 KB before a bridge of 10 kbit/s, and none ended in 330 s.
- **Cause.** Senders take turns at a link by bytes, and a sender's names take turns by windows. Neither knew where a letter ends, so all letters ended together, at the last.
- **Fix.** A piece says how many are left, and how long its letter has been under way. On a loaded link the pieces of a lane pool their turns, and the highest ratio of
  the two goes first (relay/finish.go). That needs no state, small letters keep their turns, and waiting raises a claim. At a sender, a turn lasts to the end of a letter unless a name with little mail waits.
- **Test.** `TestLargeLettersCrossAThinBridgeOneAfterAnother`: 24 letters of 30 KB over 24 kbit/s. In the simulator none had arrived after 156 s. Now the first takes 13 to 15 s, and each further one 12 s.
- **Cost.** A new option of 4 bytes on each piece of a larger letter, which 843aa44 passes on. Its own letters and relays go side by side as before.

## What the fix broke

Both were found by reading it, and shown in unit tests.

| Cause | Fix | Test |
|---|---|---|
| A claim is its sender's word. One who said of every piece that it ended a letter of 18 hours took all pooled turns: 0 of 30 other pieces crossed. | One turn in 16 goes to the piece that came to this node first. The leading letter is that much slower. | `TestALetterThatNeverEndsStarvesNoOther` |
| A sender extended a name's turn with each piece, so a letter that never ended, or a row of letters, could keep it for good. | A turn is extended only until it has carried a longest body. | `TestATurnEndsThoughItsLetterNeverDoes` |

A liar still gets 15 in 16 of the large letters' turns at a link. It could do as much by making up senders.

Seed 62 itself had [another cause](kb36-pieces-that-wait-ten-minutes.md) too.

## A failed letter held up the next (MB1)

The tester `t3-mesh` found this on real processes, with `failed_large_letter_blocks_the_next.py`: 12 bytes took about 120 s behind a letter that had expired. Its pieces had the worst claim, and stayed at the relay.

- They filled the sender's window. A path now forgets such flights while a relay says that it holds some.
- The short letter took its turn after those that its sender's pieces had pooled, which cost it up to 20 s for each crossing. Pieces that are far from their letter's end now have turns apart from their sender's other mail.
  With all pieces apart, floods of two-piece letters were refused too late.

The first alone made the script hold, and has `TestUselessFlightsThatARelayHoldsLeaveTheWindow`. `TestAFailedLargeLetterHoldsUpNoLaterOneAtAThinBridge` fails without the second. The dead pieces still cross in the end.

# F11, F12, KB14, KB15, KB21: letters ended `unknown` though nothing of them was lost

- **Found by** the testers `letters`, `operator` and `record`, and by the audit: `restart_makes_unsent_mail_unknown.py`, `restart_gives_up_mail_that_never_left.py`,
  `catch_up_makes_unsent_mail_unknown.py`, `restart_while_behind_makes_later_mail_unknown.py`, `kb14_letter_after_the_loss_ends_unknown.py`, `mistyped_name_is_said_to_be_sent.py`.
- **Cause.** Every letter was bound to an era from a record, and sent blind. A restart took each bound letter to have left, and a catch-up took each letter to be bound.
  Clocks then had to prove that it had left after the loss, and each gap in that proof was a wrong answer.
- **Fix.** One rule, in outbox/era.go. A letter is bound only as it is about to leave, to the era in an answer to a request that is younger than itself, and leaves once a friend has that note.
  A silent name gets an empty request and no body. The judges' margin and class `undated` are gone. Package `witness` now serves only letters that an earlier release sent.
- **Tests.** outbox/era_test.go, and in internal/node `TestMailForANameThatIsOffOutlastsItsLossWhateverBefallsTheSender` and `TestALetterAfterALossArrivesThoughEveryNodeRestartsBeforeTheEndsMeet`.
  `TestALetterThatLeftIsNotTakenAgainAfterBothEndsLoseTheirDisks` guards the other side. The model has `ok/ask*`, and a counterexample without each of four rules.

## What it cost

A letter crosses its path three times and not once, and needs one more batch, with a friend's sync, before it leaves. There is a new kind of record, and no new kind of datagram.

| Simulator | Before | After |
|---|---|---|
| Storm of 500 nodes for 90 s, seeds 811 to 813, 843aa44 against 9d3de8d: median in ms | 92, 96, 93 | 172, 173, 171 |
| The same: p99 in ms | 231, 222, 230 | 485, 420, 445 |
| Starved hurricane of 240 nodes, seeds 1 to 10: median in ms | 168 to 258 | 354 to 546 |
| The same: p99 in s | 5.0 to 10.7 | 6.9 to 14.1 |
| Five nodes on one channel of 5.5 kbit/s: seeds of 12 that miss the 30 s | 0 | 1 or 2 |
| Pinned seed 2008059, across a link that loses 90% | on time | 32 s, now an expected failure |
| `search`, 600 seeds from 70000000: letters that end `unknown` | 1,008 | 386 |

On real processes, a storm of 1,000 was run three times each, alternately, at 843aa44 and at 4c39797, which has other fixes too. The median went from 109, 107 and 106 ms
to 197, 196 and 198, and p99 from 328, 303 and 296 ms to 529, 514 and 610. A message takes 19% more bytes. No run had a violation.

## What was tried

| Guess | What happened |
|---|---|
| The note need only be on the node's own disk. | The model takes the letter twice once both ends lose their disks (`without/leave-when-safe`). To treat every letter as having left after a catch-up is F11 again. |
| A question travels among the bodies. | It took every other turn of the rotor, so bodies no longer split by their currents. It is a signal now, unless the name is silent or the way is crowded. |
| Each question is a signal. | A throng's questions took an eighth of a bridge. On thin bridges they timed out with no notice from relays, and each repeat brought a certificate and a look-up: survey 77002 at 100 nodes went from 7 violations to 138. On a thin or loaded way a question goes among the bodies, and only when nothing is in flight. That gives 6. |
| A cancel is bound like a body. | On a path with a round trip of several seconds, `expired` missed the 30 s (seed 203085). A letter that never left can be refused in any era, so its cancel needs no question. |
| A lease spares a busy pair the question. | Not built. It needs a wait in each catch-up, which 843aa44 would not keep, and most letters are their pair's first. |

## What the fix broke

The tester `t-fix-states` found these on real processes.

| Script | Cause | Fix and test |
|---|---|---|
| `upgrade_makes_waiting_mail_unknown_after_an_old_loss.py`, `old_sender_gives_up_mail_for_an_upgraded_node.py` | I had deleted the witnesses, which letters of 843aa44 still need. | They are back for those (outbox/blind.go). `TestALetterOfAnEarlierReleaseMovesIfItIsYoungerThanTheEra`, `TestAFriendTimesAnEraWhileItsNodeIsOff` |
| `restart_while_a_note_waits_makes_unsent_mail_unknown.py` | A letter was bound, and its note waited for a copy, as the node stopped. | An orderly stop unbinds it. After a crash it still counts as having left. `TestAStopUnbindsALetterWhoseNoteHasNoCopyYet` |
| `letter_never_leaves_over_a_long_round_trip.py` | Each timeout unbound the letter before its note had a copy, and late answers did not count. | A name is silent only after twice its round trip, and an answer to a question that was given up counts. `TestALetterCrossesAVeryLongLink` |
| `full_sender_stops_sending_its_outbox.py` | Notes took the room for outcomes, so nothing died. | Short of room, letters go one at a time, and their outcomes may use a little more. `TestAFullSenderSendsAllItsOutbox` |

## What is left

Four more were mended later: [W2](bugs/w2-urgent-mail-behind-copies.md), [W3](bugs/w3-read-only-sender.md), [W9](bugs/w9-unsent-letter-unknown.md) and [the slow clock](bugs/f12-slow-clock.md).

If no friend of the sender can store anything, its own disk stands in for the note's copy, or else a read-only friend would stop its mail. Should it then lose that disk while the letter
has a copy, and the destination lose its history or its keys before the two have spoken again, the letter can arrive twice. That is only reasoned.

# Mail for a full person failed at once, and held up her neighbours'

**Found by** testers (models): F91, KL45 and KA15, with `kl45_accepted_mail_for_a_person_expires_at_once` and `full_inboxes_hold_up_a_neighbours_urgent_letter`.

**How it showed.** An urgent line with a deadline of a day got 202 and failed in 0.2 s. One photo each for 40 full people held a neighbour's urgent text for 165 s.

**Cause.** Mail between two nodes had one order. To spare the neighbours, the sender cancelled her letters once one had waited 10 s, and those waits added up.

**Fix.** A letter that has never left steps aside at its sender, and later comes back under a new number. New ones join it, and offers to her get 429 while four wait. Refusing from the first was tried, and stopped the set-up of the tester's script.
What had left is taken past her share, up to 16 MiB. While anybody at a node is full, its answers say so, and letters for people ask for room before they leave.
The destination's rules for order and doubles are unchanged. See `outbox/siding.go`.

| Option, only reasoned | Why not |
|---|---|
| A chain for each person | Lasts, proofs, pouches and every rule for forks go by the pair of nodes. 9ca07a8 could take no part. |
| Let letters that have left step aside too | With ana 1, bob 2 and ana 3 on their way, an old copy of 3 is in turn as soon as 2 has passed 1. Each would need a bar first. |
| Take her letters late, below the last | The destination would keep all later verdicts for up to 7 days. |
| Take all that was accepted | One sender's backlog is 48 MiB. |

**The model** is `internal/lab/sidingmodel`. It holds with one loss at the sender or one deadline, and each of five rules has a counterexample without it.
The first guess, that any unsent letter may step aside, broke the order when a lost disk undid a lapse after a later letter had left. So no later letter may have left either.

**Tests.** `internal/node/sidings_test.go`. `TestAPersonWhoNeverReadsHoldsUpNobody` demanded the early failure, and now demands the wait and the refusal.
The tests behind `behindAFullTray` keep their checks, and first overdraw the tray all the way.
KC17's excuse was in a tester's recorder, which is not in the project. The project's judge has none.

**Cost.** The order is now for each address. A letter for a person has about 9 more bytes, and a tag of 16 if it had no key. It takes one more round trip while somebody at her node is full.
One that has waited is written and copied a second time.

**What is left.**
- Her letters still fail early, if other mail is behind them, where her node runs 9ca07a8 or her tray has 16 MiB. A sender on 9ca07a8 cancels as before.
- Ends that never meet cannot ask for room. Her waiting letters go one a trip, and offers are refused only while some wait.
- If the sender loses history or forks while letters are aside, they are only asked about, and fail. A later one of hers may have gone.

**Later.** Letters that are aside now [outlast a restore](a-letter-in-a-siding-had-no-place.md). The early failure of those that have left stays, and `TestMailForATrayThatIsOverdrawnAllTheWayWaitsForItsDeadline` shows it. Two cures were reasoned, and not built.
A bar on each of hers would let them step aside, but pouches carry no bars, and a plain query that meets a bar refuses the letter for good. New numbers for her neighbours' letters would double those that have no key.

A third was built: her letters step aside where they were cancelled, though they have left. That test then passed. But with one courier off as they stepped aside, and back once she had room, her letter still ended `expired` (simulator, one run).
By reading, a copy under the old number could also be taken after the destination was told to forget it. So it was not kept. A cure needs a refusal by number alone that a receipt can carry.

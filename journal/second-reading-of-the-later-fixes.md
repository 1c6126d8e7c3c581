# A second reading of the fixes since 16e583e6

A reader (a model) that wrote none of them read each hunk that took a line out of a test, judge, model or script, and tried to refute each new limit.
It read up to 163c6d14, and changed no product code and no judge. Where an entry in `bugs/` disagrees with this one, this one is later. Figures are from the simulator, and refutations are reasoned.
[The next reader](second-reading-of-the-last-fixes.md) added what has changed since.

## Changed tests

| Change | Verdict | Now |
|---|---|---|
| Survey seeds 43000 and 43071 left the expected failures. | **Weaker.** No test played them, and both still fail: one refusal, and four loud links. | They are back. |
| `TestAFloodOnASharedChannelDrains` had its floor lowered twice, after failing. | **Weaker.** It drained as few as 23 letters, where it had demanded 72. The refusals are right, as what is accepted takes 54 to 565 s. | Refused homes offer again. The old floor holds within the old time, beside the new one. |
| `read_letter_fails_behind_a_read_only_friend` was skipped. | **Weaker.** | `TestLimitsOnRealProcesses` demands the side that was chosen. |
| The test of late mail's ages was replaced. | The 2% are an assumption's. It had lost the clock that is set before a new disk's first write. | That case is back, and passes. |
| `TestMailThatCanBeReadAgainIsKept` went from the inbox to the outbox. | An entry with no copy is not listed, so the first form was wrong. | It has a letter to the node itself too. |
| A repeated bulletin's expected failure became a passing test. | **Weaker.** | It is back. |
| Three tests of cancels ask for their large letter. A test of vanished senders frees its mail first. | As strict. | Each fails with a planted fault: a lapse that waits for no copy, or no packing. |
| The judge of ages, the double's excuse, the models, `delivered` behind a full friend, short mail behind large | Stricter. | Faults planted in retiming and in the rule for handovers were caught too. |
| Dates on a lossy link, a repeated revocation, hidden lines, indexing in steps, notes in a catch-up, the rigs of `logtest` and `endurance` | As strict, by reading. | Unchanged. |
| The set-up of `shelved_letter_with_a_refusal_stays_unconfirmed` | Its verdict is as strict, but its letters are no longer shelved. | The known issue says when they still are. |
| A price went from 16 to 13 nepers, so that survey seed 90 passes. | The test is unchanged, but that is tuning to a seed. Its pass shows little. | The seed with other dice is an expected failure. |
| The gaps of a roster, a crowd, a long line, a lossy link's backlog, WebSocket behind a proxy | As strict or stricter, by reading. | Unchanged. |
| `erasure_after_a_catch_up_is_undone` repeats its call. Notes that no friend has are looked at after an hour. | Their verdicts are as strict. Both allow a new wait, which the manual states. | Unchanged. |
| The server of `forward_sends_a_withdrawn_bulletin` first answers 503. | As strict. On real processes from before their fixes, this and the two other changed scripts still fail by their verdicts. | Unchanged. |
| Two seeds of late clocks, quiet channels, states behind a long list, the outbox's fuzzer | As strict or stricter, by reading. | Unchanged. |

## Claims that fell

Each became a known issue, with a test that is expected to fail.

| Claim | What would tell the pasts apart, or be right in both | Is today's side the lesser harm? |
|---|---|---|
| Forgotten keys outlast a revocation, with no date or a later one. | Each revocation has a random number, and later keys name it. That needs no clock. The entry rejects it for its cost, and has a way to cross 9ca07a8 too. | Yes, for plain use. But a thief gains by it. Keys have [since named the revocations that they follow](bugs/a-restored-authority-could-not-revoke.md), which narrows the issue. |
| A signed-out link can be copied from the history (PG2). | A link that works once, and a secret that is never in an address. | No. It is only simpler. |
| Senders accept too much in an outage (KA42, KJ1). | In the seeds they can reach each other. In the new test a town accepts 192 letters, and 74 arrive. | Yes: the failures are true. The proof holds only for senders that are each alone. |
| `blackout_makes_an_old_loss_look_new`, `upgrade_old_friend_makes_waiting_mail_unknown` | The other past needs a long cut from the friend that stayed on. The scripts have none, and that friend could say so. | Yes. The pair that the passing test plays does stand. |
| Unread mail with no copy is not `delivered` (KA25). | Its sender is connected and has the body. It could keep that, and send it again as `recovered`. | Yes. A wait is true. |
| A letter that is aside fails after a lost later one. | A last for each address, as its entry says. | Yes. |
| A repeated bulletin counts its age anew (KJ14). | A 503 for a keyed call until friends are heard, and no bulletin leaves unsaved. | Yes. A late warning is worse. |
| A piece of 891f273 is timed by the wrong boot (KA11). | With its disk intact, a boot can choose a clock far from the last one's. | Yes, as it is so rare. A lost disk, and that release as the destination, stay limits. |
| A cursor names only 32 letters (KC3). | A longer one. The judge no longer excused that double, but the manual still did. | Yes. The other side is a loss. |
| A late witness does not time a handover, and the limit covers that. | It times the same boot's mail. | Yes. The failure is true. |
| History and pouches are given up for room, or after an hour. | The node could wait, as 9ca07a8 did, or take them when they turn up. | No. A slow catch-up became a loss: 100 notes of 100 in the test. That has [since been undone](bugs/a-catch-up-fetched-all-before-it-opened.md#undone), and the node waits again. |
| A friend that is given up while it sends brings back nothing. | The rest could be fetched with the node open. | No. The rest is [now fetched later](bugs/a-catch-up-ruled-on-what-it-had-no-chance-to-fetch.md#a-friend-that-is-still-sending). |

Two more losses had no entry among the known issues.

- A long read error on a disk with no free inode. Its fixer had reasoned that. It has [since been fixed](bugs/a-long-read-error-lost-mail.md).
- **One of two friends that were given up returns.** Seed 995000585 looked only late, but a friend with the letter had been back for 31 s. `putsOff` fetches nothing while another friend is away, and a trim then erases the copy. Unread mail that was `delivered` was lost so. 16e583e6 has the same wait. The loss has [since been fixed](bugs/a-trim-erased-what-was-put-off.md), and the wait stays.

Nor was it listed that a renewed link can be voided under a wrong clock. It is now.

## Claims that stand

| Limit | What was tried | The side |
|---|---|---|
| No friend of the sender can write. | With three nodes only the destination can store the outcome, and it may be off. A 503 misses the deadline in one past, and `unknown` takes `delivered` back in the other. | Close. It takes one fault and the other side three, but its answer is true. |
| A restored node waits for a later friend. | A note at the old friend needs a path. No timeout is safe. | Right: the owner is at hand, and an undone cancel is final. It is now "Former friends". Its eight seeds are played with the remedy, and the search still reports the wait. |
| An old friend never heard that the node went on. | Only a wait at every restore would do. | Right. The manual did not say that acknowledgements and cancels are then undone. It does now, with a test. |
| A read error of over 15 s | One dead sector would make a wait endless. | Right. |
| Mail of a run that heard no friend cannot be timed. | The friend counts only the sum of both gaps. | Right. It now has a test of both pasts. |
| Mail fails before a witness is heard. A witness may be 2% out. | A wait misses the deadline. | Right. |
| Four pairs for a name that has passed on | A first letter knows nothing of the name, and friends' dates can be wrong alike. To refuse fails all such mail for a week, with no fault. | Right, but close for a sender on 9ca07a8, where one stopped clock gives a letter to the wrong holder. The manual now says that the early failure needs no wrong clock. |
| After a blackout each node times a bulletin itself. | A vote fails where most clocks stand still. | Right, and it is 9ca07a8's. |
| Only its lender corrects a guess that has ended a bulletin. | Any other lower guess may be a stopped clock's. | Right, as in the row above. |
| KL28, KL31, two losses 8 s apart | Nothing new. | Right. |

No breach was found in KL16, KL17, KJ3, KJ9, KA49, KA67, KA78, KC10, the owner's counts, another person's cursor, or an offer that outlasts its token. The first two stay listed, as the manual is stricter than 9ca07a8's.
Three verdicts rest on part of the evidence: KA43 was not played on real processes, 3 of storm 7104's 29 letters were read, and for 13 letters of 7105 the disks are gone.

## Promises that are weaker than 9ca07a8's

| Promise | Now | Listed as |
|---|---|---|
| T2, T3, D1 | No `delivered` or `expired` while no friend of the sender can write. | A limit |
| K2, U3, A11 | A restore can wait for its owner, or undo what only a newer friend knew. | A limit |
| X15 | A long read error loses a letter's place. | A limit |
| X19 | A friend that stayed on does not time a run that never heard it. | A limit |
| PE8 | Clocks can fail a new holder's mail, or give her the last one's. | A limit |
| N5, X18 | A restored authority's revocation can be overruled. | A known issue |
| K3, CO4, P12 | No longer weaker: history and pouches are fetched before the node opens. | The slow catch-up is a known issue |
| K8 | A friend that was given up can bring its mail back late. | A known issue |
| B7, O1 | A town that is cut off accepts too much. | A known issue |
| X12, X13, D14, D15 | A friend on 891f273, or a blackout, can make mail `unknown`. | A known issue |
| X21 | Ages beside 891f273 can be minutes out. | Both |
| BU11 | A repeated bulletin can seem younger. | A known issue |
| LK8, X44 | A restored radio starts with no airtime, since the ruined one may have used it. | In the manual's page on links |
| FW3, FW8 | Later bulletins pass a refused one, which may never be taken. A server must speak HTTP/1.1. | In its page on forwards |

## The audit's two failures in `given-up`

The judge is wrong in both. It is unchanged, so such rounds still fail.

- **1512.** A reader with no cursor got letter 148 at 20.013 s, and the kill cut its acknowledgement short. The node lacked the letter from 37 s until its friend returned at 66 s.
  No page of that time had it, so no confirmed acknowledgement covers it, and to drop it could be a loss. `checkShown` takes each acknowledgement to free all earlier reads. For such a reader it frees one page.
- **1513.** Letter 87 was only on the wiped disk and at the friend that was given up. Later letters had arrived before that friend returned at 66 s.
  To deliver it then would fail the same judge's check of order. It is `pending` until its deadline, as [A lost place](../docs/promises.md#a-lost-place) allows. `senderErased` sees it in the outbox, and so demands its arrival.
  A right rule would demand that it never arrives, and fails by its deadline.

# An independent check of the new mail, its judges and its tests

Someone who wrote none of the code read all that changed since 245135b in the mail packages, the store, the upgrade, the cache, both judges and the existing tests.
Figures are from the simulator unless they are marked real.

## Faults in mail

Each was shown with a failing test before it was reported. The search had drawn none of them, or its judge had excused them.

| Fault | Cause | Now |
|---|---|---|
| Acknowledged letters were listed again after a wipe, and `delivered` became `unknown`. | Bodies could go past a friend's share, and the small records that end them could not. | Fixed in b22585f. |
| One destination with small friends and no reader took all 64 MiB of its sender's outbox, so every other name got 429. | Uncopied letters had left the limits of their name. | Fixed in 2e2d31e. |
| A letter became `unknown` when its sender's friends restarted one at a time. | A boot's note was replaced, and with it the link to the boot before. Its test passed because the name's record had already given the proof. | Fixed in ec618cd. |
| Four leaves of a hub with a full disk got no more mail after 68 letters. | Each took the hub's spare room as its own, trims freed nothing, and in the end not even a mark fitted. | Fixed in 2d4f1e1. It then held on 24 seeds with 2 to 11 leaves, one or two hubs, and restarts. |

**A wrong guess.** I suspected that a trim with no copy makes friends drop the last copy of a delivered letter. Twenty runs lost nothing, because the freed room took the trim at once,
and I withdrew it. The search then found it (seeds 10013665 and 20003365), and 310e14e fixed it.

**What held.**

- An inbox at its 128 MiB made its sender wait and then refuse, and a short deadline still ended as `expired`. After a wipe all 2,109 letters were read in order.
- An outbox of 200,000 letters refused the next. They all lapsed, outlasted a restart, and settled in 2.4 s. A later letter took 0.7 s.
- Real: four nodes of 245135b, two of which had lost history, were upgraded in three orders, twice with an end wiped at once. Old cursors, keys, pending letters and one that had lapsed all came out right.
- By reading only: a stale or damaged cached era costs a round trip, since a letter moves only on a proof that counts from its first leaving. The store's new tails, sectors and signs showed no fault.

## Promises that are not kept

The words of the assumptions and the one limit in `docs/promises.md` are those of 245135b. These cases are outside them, and the first two are now listed there as known faults.

- **The one limit has grown in fact.** It says that a reader with a cursor repeats nothing. With an image and no room at any friend it can ([friends-room.md](friends-room.md#an-open-fault)).
- **An undated letter** is `unknown` and never arrives, although nothing of it was lost. The node cannot know better, but the scenario does. Its trigger, an end that restarts with all its friends, is an ordinary
  blackout. It is far rarer than in 245135b: 2 seeds in 5,000, and 1 in my 4,600. I would call it an open miss, and no exception. The verdict did not show it, and now does.
- **Mail that fitted at no friend and went with its node's disk** counts as `erased`, although friends were in reach and kept their disks. That is wider than the report's first meaning of the word.
  Since 6085b14 it includes an unread letter that became `delivered` after its deadline. Before that, such a letter stayed `unconfirmed` until it was read, where promise 3 gives it 30 s.

## The judges

[judges-read-the-disks.md](judges-read-the-disks.md) lists every change that the diff has, but for 09e6bcc, which is the last point above. I got five faulty histories past the new rules. `check/excuses_test.go` has each.

| It passed | Now |
|---|---|
| `unknown` for a letter that was offered long after its destination's restart, as undated. The rule of 245135b had failed that. | The restart must end after the offer. |
| `unknown` after a wipe, because a friend had once been full, three minutes before. | A friend that could take everything since then ends the doubt. |
| A letter that outlasted a flood by any length of time. Runs now go on while anything settles, and only a letter that never came was checked. | Five minutes past the flood, it is late. |
| A refusal up to 30 s after a backlog that had wholly arrived. | It is excused only until 5 s after the last arrival. |
| A backlog of letters over 1,000 bytes that did not begin to move. | It has 30 s, and the time for one letter of each pair of ends. |

The tighter rules changed no verdict on 1,600 seeds of the search from 10,200,000, or on 8 of the survey at 120 nodes. So they guard, and have found nothing yet.
At 958b08a, 3,000 seeds from 30,100,000 had no loss, no wrong answer and nothing stuck. Nine were late, and fail under the looser rules too.

I accept the other rules: erasure by the disks, the friendless node, the clients' watch, first books, give-ups, and the audit's. Two stay weak. Where a friend's share is under four times a node's mail, the judge
expects no copy of anything, which is how the first fault above got by. And a sender with one letter of over 2,000 bytes is not light.

## The tests

Three changes were too loose.

- **`TestFullRingNeitherDropsNorDeadlocks` hid a fault.** When the relay's gate grew, the test was pinned to the old one. At the product's size it dropped 830 of 147,456 bodies, since the limit
  had gone from eight times the gate to twice. b2aed71 put that back.
- `TestAnIdleNodeLeavesItsCacheAlone` had been given 35 minutes to come to rest, and needs under two. It has 15 again.
- `TestANodeThatIsCutOffAcceptsMoreThanItsFriendCanTake` did not check what its name says, and now does.

The others that ask less have a cause in the design.

| Test | Change | Cause |
|---|---|---|
| `TestARefilledFriendIsEnoughToBringAllMailBack` | Replaced by two that ask for no repeat, and for two copies again. | A refill is a mark now. A node that loses its disk with both keepers no longer finds a third copy. |
| `TestLettersThatAreNeverFinishedTakeBoundedMemoryForABoundedTime` | 10 MiB may be held for 7 days, and not 2 MiB after 45 s. | What has crossed is kept. |
| `TestDamageIsNoticedInEveryLog`, `FuzzDamage` | Damage to a friend's copy is reported, and closes nothing. | Only that friend is concerned. |
| `TestAnAcknowledgementWaitsForTheCopy` | Deleted. | The page is an ordinary reader. |
| `TestIdleNodeIsSilentAndStopsCleanly` | It ignores the cache, and the times of folders. | `TestAnIdleNodeLeavesItsCacheAlone` covers that in the simulator. |
| `TestARateIsNotTrustedAtFirst` | Deleted with its mechanism. | `node/limits_test.go` has what replaced that. |
| `TestANodeThatStartsCutOffAcceptsMoreThanItsShareAndHasCopiesOnceThatFits` | It acknowledges 180 letters, and not 20, before it expects copies. | All 200 are accepted now. |
| `TestADestinationShowsASenderThatItsDiskIsOld` | The offer may get 503. | The node may rightly close first. |
| The model's `ok/no-room-cancelled` | One lost disk, and not three. | The larger run takes 112 s. I ran it at 958b08a, and it holds in all 98.6 million states. |
| The model's `without/one-trim-at-a-time` | Deleted. | It has no counterexample now, so nothing shows that the code needs that rule. |

`settle_s` also means less than it did: a book now counts as full while it lacks a few lines. Compare it with 245135b's with care.

## A second check

Another reader, who wrote none of the mail either, checked what had changed since, and traced a search of 100,000 seeds from 30,000,000 at 4f545d3.

| Found | Cause | Now |
|---|---|---|
| A node that sent hard took no letter until it stopped (real, by the audit). | The inbox waited while copies were 1 s behind, and offers were admitted up to 20 s. | Entries may have a quarter of the backlog. With three nodes the slowest letter went from 67 s to 7 s. The audit's coast scenario passes, but its p99 went from 6.5 to 7.9 s (one seed). |
| After a restart `/v1/outbox` left out a letter whose outcome had no copy (real, by the audit). | A replayed outcome counted as confirmed there. | It answers 503, as `/v1/sent` does. |
| Seed 30048534: a letter never arrived. | A friend [dropped its only copy](friends-room.md). | Fixed. |
| Seed 30090663: a loss. | The judge. It looked for the lack of room when a late client saw `delivered`, by which time there was room. | It looks at the time of the loss. The letters are `erased`, in the wider sense above. |
| Seed 30072835: no outcome. | The judge. All four disks with the outcome were lost, and an old one brought back only the trimmed letter. | A record that was gone stays so in its ledger. |
| Sixteen late seeds with a letter that "ended as pending". | The judge. Each had become `unknown` after a real loss, and its sender died or lost that before a client looked. | They are not late. |
| Seed 7000603 once gave a wrong `unknown`. | A forgotten refusal on either branch of a fork did. It was 5c239f4 that cured it, and not timing. | At 0041386, on 150 other seeds of the simulator, 24 fail without that commit and none with it. |
| The model's `ok/early-death` was stuck. | The model. Its trim named a last from above its floor, which the code never does. | It holds in 65 million states. `without/dead-when-safe`, `trim-leaves-last` and `delete-when-safe` broke in the same way. The last two now hold in every state, and the first found nothing in 200 s, so all three are gone. |
| A reader with a cursor missed letters to the node itself (real, by the audit). | After an image, no friend had any of the lost branch, so the term had no fork, and the cursor passed the new letters by their places. | The mark that closed the node now stands for that branch. It is not in the model, and `docs/promises.md` has what is left. |

The three changes of the judge loosen it, and the next section checks them. The other twelve late seeds are open. Seven are refusals with 429.
In 30006885 a destination with a full disk could not write 30,000 refusals. The audit saw an outcome 3 s late after a restart: it waits for its copy, since an earlier boot may have shown it.

Fault scripts that found no `settled` in a status had read an error's body, since every 200 has that key. In 9,000 answers over 45 starts (real), I saw no error, so which one it was is not known.

| Change that was checked | Verdict |
|---|---|
| 46b522d and b9bc041, in the judge | Sound. The first was too tight for a late client, as above. |
| `TestADestinationShowsASenderThatItsDiskIsOld` | It fails without the rule, but its offer now always gets 503. It now checks who closed the node. |
| `TestLettersThatAreNeverFinished...`, `TestSpareRoomIs...`, the two tests of doubt in format 1 | Each asks for something else because the design does, and keeps its old case or its opposite. |
| The model's excuses for `forgets`, `bodiless` and two losses with no room | I took each out, and got a trace that the docs allow: a sender that lost an outcome, a cancelled letter with no copy, and a kept batch that fitted nowhere. |
| The model's `ok/no-room-cancelled` | The larger system is back, as `deep/no-room-cancelled`. |
| The field's overfill test and the circling test | Stricter than before. |
| The delays of the withdrawal test, and the formula of `electric_test.go` | The same lengths in nepers, and the formula of the docs. No tolerance changed. |
| `TestARateIsNotTrustedAtFirst` | Its mechanism is gone. |
| A lower `highestClaim` | Right: a clock reaches it only after 2080. No test needed it, and one does now. |
| `unknown` for keys that lost their name, and giving up a revoked friend | Sound, by reading only, as the model has no generations. Old keys may have taken the letter, and a friend that is given up always leaves a doubt. |

## A third check

A third reader checked a7c4512 and 3c38b59, and replayed and shrank both seeds at 4f545d3.

- **Seed 30090663 was the judge's fault by its own rules, but it is a real gap.** A letter was taken while the destination's only friend was full, became `delivered` after its deadline, and went unread
  with the destination's disk. No numbered promise is broken, since no disk held it. But that friend was in reach and kept its disk, so by the first meaning of `erased` the letter is `lost`.
- **Seed 30072835 was the judge's fault.** The letter arrived once, and the sender lost its disk along with two friends. Its old disk had the letter, which the log had already trimmed, so the sender is never told.

Five faulty histories got past the new rules. `check/bounds_test.go` has each.

| It passed | Now |
|---|---|
| An entry was lost while its friend had room, and the friend was full at a later loss. | The lack of room must be at the loss that erased it. |
| An old disk held a pending letter, an unread entry or an outcome, and the node lost it or took it back (three histories). | The rule is only for a sender's letter that may have ended, and whose outcome no client saw before the snapshot. |
| A letter was stuck for a minute, and only then did its destination lose history. | The loss must come before the letter is due. |

The two seeds and the sixteen late ones pass at 4f545d3 with the tighter rules. Of 2,200 new seeds from 31,000,000, aimed at limits, history and mail, one was late, and it is under the looser rules too.
Two weaknesses remain, by reading. The ledger matches records by their times, so a neighbour's erasure can stand for a letter's. And with a late client, an entry that was taken while there was room is excused if there was none at the loss.

| Change that was checked | Verdict |
|---|---|
| The ledger's rule for a record that comes back | It had no test of its own, and now has one. |
| `TestOnlyWhatWasShownIsDropped` | Too loose. Notes of what was read counted towards its 40 entries, and the newest message could be anywhere. Both are as before again. |
| `withShare` | It keeps each test's share, and raises the setting by 2 MiB. With the old setting of 5 MiB, 100,000 failed letters no longer get their copies back. That is the [price](friends-room.md) of counting the spare room. |
| The keeper's tests of a parcel and of few batches | Sound. They ask for the same exact sum, which now includes the spare room. |
| The three `without/` runs | Sound, by reading: the code carries only records from below the floor. I did not run them again. Four other runs about trims still break. No run now shows that a trim or a deletion must wait. |
| The tests of the page, the warnings and the upgrade | Sound, by reading. Each asks for the new behavior, as exactly as before. |

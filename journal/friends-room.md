# Friends with little room

## The problem

In 245135b a batch became safe only when a friend held it. A batch that fitted at no friend therefore held up all later ones, and the trims that would have made room.
To avoid that, the node guessed its friends' room, refused offers with 507, and forgot outcomes to fit its largest share. Three scripts on real processes showed that the
guess could be wrong for good: a backlog accepted while cut off, a catch-up after giving up the one large friend, and a hub with 24 MiB free.

## The options

| Option | Result |
|---|---|
| Guess better | Not tried. A friend's disk can fill at any time, after the 202. |
| A friend syncs the batch's mark, and admits a loss until it has the whole log (the study's patch) | Read, and not built. A friend whose share is smaller than the log would admit a loss for ever, so every later catch-up would be in doubt with nothing lost. |
| A friend syncs a *safe mark*, and a catch-up is in doubt just if it cannot reach that | Built. The model holds (`ok/no-room*`), and so do the three scripts. |

The safe mark made the old refill needless. A friend that lost its disk used to get the whole log, only so that its answer could be taken at its word. It now gets the mark,
and ordinary repair gives each batch two copies again. That spares a thin or small friend the whole log. The price is a third copy that came about by accident: a node
that loses its disk together with both keepers of a batch no longer finds it at a friend that once was refilled.

## What went wrong on the way

- **Outcomes fill a small share for good.** They take about 70 bytes each (2,000 of them, simulator), and are no longer forgotten. With the spare room kept for trims alone, such a node
  would never again get a copy of a new letter. So the only copy of a body may use a third of the spare room, and a trim with no body may not go further past the share.
  That was too strict. One large letter put a full friend past its share, the next trim of 158 bytes was only marked, and the friend dropped the only copy of an outcome (five seeds of 50,000, such as 20904288).
  Such a trim now fits if the drop brings the friend back within its share, or if all such trims take an eighth of the spare room. Nor are a few outcomes carried together with a body that fits nowhere.
- **A dead friend with room stopped the others from dropping anything.** With all near friends full it was given repairs through the mesh, its window filled, and the repair waited for it.
  Batches now go only to friends that are answering.
- **Two judgements of "it fits" disagreed** in 6 of 1,600 seeds of the search. One skipped a batch, the other waited for it, and the log was stuck. It is now decided once.
- **Marking at once made letters `unknown` that used to arrive.** With full friends, no reader and a wipe, 245135b delivered all 200 letters afterwards, and this design 2. I first took the
  test that showed it for outdated, and weakened it. It was right: nobody had been shown those letters. An entry is now marked only when somebody needs it, and the test is back as it was.
- **A trim dropped the only copy of a body** (seed 10013665). It mixed bodies that the friend held with others, outgrew the spare room, and was only marked. With full friends a trim
  now keeps the two apart, and a friend drops nothing while a trim of its bodies has no copy.
- **`delivered` for a cancelled letter with no copy.** Its sender has dropped the body, so saying so at once seemed to cost nothing, and it would keep promise 3's 30 s. In the same seed a wipe
  then made it untrue. Waiting for a reader broke promise 3 instead, and protects no mail, since the sender has dropped the body. So a cancel gets `taken`, and such an entry is erased if its one disk goes.
- **A friend that came back on an old disk was told to drop** what later trims had replaced, before it had those trims again (seed 20003365; 245135b had the same order).
  No friend now drops anything while a safe batch lacks a copy that it can get.
- **Bodies could go past a share, and acknowledgements could not,** so a wipe brought a body back without its end. New small batches may go further than bodies.
- **On a full disk each owner took the spare room for its own,** until not even a mark or an order to drop fitted, and a hub's leaves were stuck for good. Owners are now told a quarter of
  it, and labels may go further than any batch.
- **The spare room lay outside `copies_mib`.** Once bodies could use it, a router with 4 MiB kept 4.8 MB (real), and each of its restarts made what was in the spare room part of the share.
  The setting now counts both, and a restart adds nothing. The price is a share that is smaller by up to 2 MiB, or by half where a friend's part is under 4 MiB.
  On 600 seeds of the search's limits, where most friends have 1 to 4 MiB, no promise broke and no more was erased, but `unknown` went from 11,575 to 15,189 of 1.9 million letters (simulator).
- **A copy that was on its way was dropped** (seed 30048534). A full friend got the only copy of a body just after a trim had carried that on, so it did not count as one that must keep it. It does now.
  The model cannot show this or the fault of outcomes above. There any batch may be only marked, so it checks that a lost copy is noticed, and not that the copy is kept.
- **A refill that did not wait for the repair** left a window in which a batch was safe with no copy (`without/refill-when-copied`).
- **A marked batch is a hole,** and a fork dropped all that lay past a hole (`without/safe-hole-in-fork`). A hole that was safe no longer does that.
- **Damage before a letter that was confirmed alone** made the catch-up drop the letter, although the node's own disk had it. Calling that a doubt made other letters `unknown`
  for nothing (seeds 826, 846 and 248243). What lies past a hole is now always kept, and with no doubt its verdicts are ignored.

Once a trim past a hole replaces nothing, the model has no counterexample for `without/one-trim-at-a-time` (16 million states), so that run is gone. The code still trims one at a time.

## An open fault

The model's `limit/fork-and-no-room`: a letter has only its mark at the full friend F, while G is away, and is read. The node goes back to an image. Now F is away and G is in reach,
and the sender, who never heard of it, sends the letter again. After the catch-up a reader with a cursor sees it twice. By the same reasoning, it can miss a letter of the own branch.

To place a cursor from the lost branch, the catch-up needs something for each letter in it. With no room there is nothing, so one of two promises must give.

| Option | Why not |
|---|---|
| Hide an entry with no copy until every friend has its mark | Sound, but a node with full friends and one away would get no mail. That is far more common, and promise 7 rules it out. |
| Hide it until its sender has stored the ticket | Only reasoned. An old request that is still on its way has no ticket, and the image takes it. |
| Friends hold the verdict without the body | Only reasoned. It moves the point at which room runs out, as the spare room for bodies does, and does not remove it. |
| Friends hold each sender's last, and nothing for each letter | Only reasoned. It tells which letters of the own branch the lost one had too, but not which of those a cursor had passed. Dropping them turns the repeat into a miss. |
| The cursor carries the lasts that it has passed | Only reasoned. It would place the cursor, but an old request can be taken until every friend has the mark. So the cursor grows with each sender while a friend is away, and a bound on it stops mail. |

So mail flows, and the mark goes to every friend in reach. The case needs an image, no room even past the shares, a change in which friends are away, and a sender that has not heard.

## Giving a friend up

It used to end the friendship, which also made sure that the friend never spoke again. If it stays, it can come back with a higher term than the node's: one that a catch-up
had sent only to it before a crash. The node then took that for a sign, and the next catch-up made its own later mail void (`without/erase-given-up`). A term now lists who was given up
on the way to it, and overrules a term that does not. While that friend is away, `expired` and later catch-ups wait for it as for any other.

# Two seeds that still report a loss

The search fails seeds 40054338 and 40085205 with "it never arrived, and was still pending after its deadline". Neither the node nor the judge was changed, so **both still fail**.
All of this is from the simulator, by following one letter's records over all disks.

They have one shape. A letter fails on time, and its outcome is written. A trim drops the letter, since the outcome replaces it, and friends drop it too. Then every disk that has the
outcome is lost, before a client has looked. The sender catches up in doubt, and knows nothing of the id. Each seed passes with clients that keep a cursor, and with no limit on friends' room.

## 40054338: the simulator counts copies that were dropped

Shrinking was stopped after 100 s, at 36 faults and 23 rows. Five nodes have 1 MiB for copies each. This is the story of row 54 in the whole run, and the shrunk one has the same offer, rollback and last two wipes.

| Time | Event |
|---|---|
| 27.5 s | n3 reaches only n1. It accepts a letter to n1 with `copies: 2`. |
| 30.5 s | The letter is `unconfirmed`. |
| 36.5 s | Its outcome is written and copied to n1. At 36.6 s n3 is cut off from n0, n1 and n2. |
| 41 to 47.2 s | n3 goes back to an old disk, and catches up. |
| 48.2 s | n3 trims the letter. n2 and n4 store a floor above it. The outcome is still only at n3 and n1. |
| 48.9 s, 55.9 s | n3 and n1 are wiped. |

Both disks that the 202 counted are lost, so I believe that the verdict is wrong. The letter's bytes still lie at n2 and n4, because a log can lose only its front, but they are below the floor and are never served.
`holdings` in `internal/lab/sim/copies.go` counts them, and so reports no erasure. With batches below a keeper's floor left out there, the seed passes with the same judge.
That would excuse more, so it needs a second person's check, and is not in the code.

I did not find out why the outcome got no second copy in the 1.6 s after the catch-up. A trim does not wait until the record that replaces a letter has as many copies as the letter had.

## 40085205: an outcome that fits at no friend

Shrunk by hand to five faults, with all 30,105 rows. n3's only friend is n0, which has 1 MiB for the copies of three friends.

| Time | Event |
|---|---|
| 2.4 s | n2 is killed. n3 goes on to accept 30,000 tiny letters to it. |
| 6.0 s | Row 1301 is accepted with `copies: 2`, and is `unconfirmed` at 8.0 s. |
| 92.4 s | n2 starts. At 93.8 s n3 writes the outcome, of which n0 has no copy at any later fault. |
| 94.6 s | n3 trims. n0 drops the letter, and keeps only the note that its deadline had passed. |
| 154.9 s | n3 is killed, wiped and started. |

1,021 rows are reported lost, and I followed only this one. **One lost disk leaves an accepted message with no state at all.** That is the limit in [mail.md](../../docs/mail.md#room) on outcomes that fit at no friend,
but [promises.md](../../docs/promises.md) does not list it. The judge's `outcomeErasure` allows it only for a letter that arrived, and this one never did.

There is no small fix. If a friend kept each letter until its outcome had a copy, a full share would never empty. Either the promises name this limit and the judge follows, or a note that outlives its letter must
be enough to show `unconfirmed`. Today it lacks the name and the tag, and the outbox discards it.

## A wrong guess

A trim past a hole replaces nothing, but `choose` applies that only to holes in the newest term, and not to those among the batches that it kept of earlier ones. Seed 40054338 has the makings of such a hole.
Applying the rule there too did not help, since the friends had already dropped the letter. No seed is known to need it, so it was left out.

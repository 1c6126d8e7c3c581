# Letters that wait for good

## The problem

`expired` needs every friend of the destination, so with one friend dark a cancelled letter stays stopped. At 245135b it kept the verdicts on all later letters of its
sender, until those filled the friends' room or reached their limit. Three more faults had the same shape: something small waited, and much else waited behind it.

## Who remembers a refusal

| Design | Verdict |
|---|---|
| The destination remembers refusals like idempotency keys (the study's patch) | Not taken. 100,000 later keys push one out, and the letter is `unknown` for lack of room. |
| A second settled number, below which refusals go too | Not built. Each stopped letter would still keep some verdicts at the destination for as long as the friend is dark. |
| **The sender keeps the refusal's ticket, and shows it** | Chosen. The destination keeps nothing, and the ticket is also a sign of an old disk. |

The hard case is a fork: one branch refuses the letter, while the other takes it and forgets that. My first rule said `unknown` for any forgotten refusal on a branch.
The search showed within minutes that this was too wide, in about one history seed of 60. The last letter of each branch is now kept, and only a branch that took a letter that late raises doubt.
The model has the rule (`ok/forgets*`), and without it an expired letter can be read. I wrote the code before the model here, and the model then found no fault in it.

## Asking again

| Guess | What happened | Now |
|---|---|---|
| Asking about 32 letters at a time is enough. | 3,000 stopped letters did not settle in 30 s over a round trip of 0.6 s (simulator). | Each answer lets two more be asked about. |
| Then the destination need not speak up when a refusal has reached every friend. | Search seed 2008059 settled 35 s late, behind timeouts of 10 s. | It tells of those that it has reported in the last 30 s. |
| Stopped letters and those with no copy can share one list. | The latter settle in any order, so the first 32 would hide the rest for good. | They take turns in a list of their own. |
| A letter with no copy has left its name's queue. | A reviewer filled the whole outbox through one clinic. | It counts in that name's limits. |

## Too many unconfirmed letters

They cannot stay for ever on a small disk, and no lack of room may make one `unknown`. Refusing offers instead would let mail to a mistyped name block all other mail.
So past the limit the node stops asking about the oldest, which stay `unconfirmed`. The limit is a whole outbox, and letters to names that were never found go first.

## The window, and pieces

The sender counted a short letter as its bytes, and the destination as 256 more. Both now use `letter.Cost`. Of 60,000 short letters, 24,895 had arrived when the issue's script gave up. All now arrive in 8 s,
from one sender or from 20 (real processes, one run each).

Pieces were dropped after 30 s of silence. They now stay until their room is needed, and a report lists them, so a sender that restarts skips them too. 60,000 bytes cross 10 kbit/s
in two spells of 50 s, with 76 KB on the link (real processes). A destination that restarts still loses its pieces, since writing each to disk would double the syncs of a large letter.

## A letter that arrives after its deadline

With warm restarts a letter of 1 s reached its destination as that started, waited 2 s for the log to open, and was then taken. The promises allow that, but nobody wants it.
Sending the cancel at once helped in one run of four. A letter with under 10 s left now says so, and is dropped if it has waited longer than that: it was taken in none of ten runs
(real processes). The letters behind it then wait for their sender's next try, which took 3 s more.

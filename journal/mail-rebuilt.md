# Mail on one log

## The problem

The first mail design, whose last commit is e73af8b, lost mail and gave wrong answers on real processes with default settings. After a plain power cut, a
clinic that was back before its friends never got what had been sent meanwhile. After one wipe, 300 of 301 messages were read out of order. Acknowledged
mail was shown again, `delivered` went back to `pending`, and a full disk never emptied.

Nearly all of it had one root. A node that could not know its history opened on a timer, to keep the 30 seconds. Fences, hidden eras, held entries, testimony,
the clients' word, accounts, runs, twins and checks then tried to make its guesses safe: 9,800 lines, and each fix added a case. [blind-starts.md](blind-starts.md),
[held-entries.md](held-entries.md), [lost-history.md](lost-history.md), [keepers.md](keepers.md) and [exactly-once.md](exactly-once.md) tell that story.
It lost because no rule can be right both for a good disk and for an old one, when the node cannot tell which it has.

## The design

A node now trusts a disk that nothing contradicts, and after a sign it waits for all its friends. The price is that one dark friend keeps a wiped node closed
until its owner gives that friend up, and delays `expired`. These lost in the model, where each has a counterexample:

| Design | Why it lost |
|---|---|
| Catch up at every start | One dark friend stops the mail after any restart. |
| Catch up from most friends, or on a timer | The silent friend may alone hold a verdict, and the letter is taken twice. |
| An era for each boot | A plain restart makes waiting letters `unknown`. |
| Say `refused` as soon as it is safe | A lost branch may have shown the letter. |
| Let the sender expire a letter that never left | A first try may have left. |
| Sync the node's disk and its friends together | After a plain crash a friend is ahead, and the node closes. |

## Where the build left the first plan

| Choice | Reason |
|---|---|
| An entry is read after one friend's sync, and only the answer waits for two. | The wait for a reader is then the quicker of two links, and a keeper's link that has just been cut costs nothing. |
| Each batch goes to the two friends that should answer soonest. | A busy node then uses all its links. It replaced fixed keepers, their rosters and their detours. |
| A catch-up appends to the node's own log, and the term's record ends it. | The plan was a second store and a rename. This needs room only for what is missing, and no second way to open a store. |
| A letter moves to a new era if it first left after that began. | With the plan's rule, every sender with a cached record would lose its next letter as `unknown`, days after the loss. This is the only rule that rests on clocks, and they are monotonic. |
| `unconfirmed` is shown from the node's own disk. | Behind 200 KB of copies on a 64 kbit/s link it would be 30 s late. So the feed has two series. |
| A record is dead once what kills it is written. | Otherwise each index needs a second, safe view. |
| A new friend is refilled like a wiped one. | One rule in place of two. It costs a copy of the log for each new friend. |
| Other friends are not told the newest mark in passing. | It needs a hook in every link's pings, and only makes a sign more likely. Not built, and not measured. |

## Wrong guesses

Each was found by the model, the search, the audit or a fault script, after the first version was written.

| Guess | What happened | Now |
|---|---|---|
| More doubt is always safe. | Model: with a fork, what is kept past a hole made the join drop a delivered letter. | Nothing past a hole is kept if there are two branches. |
| Deleting late makes early death safe. | Model: a trim reached a friend without the acknowledgement before it. | A trim is held back until all before it is safe. |
| A note outlives the record that it is about. | Search: in doubt a lapse lay in a hole, and its letter was delivered with an empty body. | The letter's record says that it has no body. |
| A mark of the destination will do as the sender's sign. | Search: one from an earlier term was no sign, and that sender's mail waited for ever. | The sender shows last itself, under the destination's MAC. A second sign after a catch-up is a doubt. |
| A digest of the friends is enough to notice an old backup. | A backup made at `init` has no friends. The node caught up from nobody, and its refill erased the only copy. | Friends hold the names, and the node asks those too. |
| A clone always writes a mark. | One that is behind writes none. | A keeper says which boot it last served. |
| Asking for room after a refusal is soon enough. | Search: 12 seeds of 600 had a 507 long after the friend had room. | A full friend is asked every 4 s. |
| A friend that was given up does no harm. | Search: it still listed the node, so its own refusals never reached every friend. | A keeper tells a stranger so. |
| An overdue letter to a name not yet found is mistyped. | Search: a sender that had been cut off asked again only after 23 minutes. | The pace falls only after an hour of misses, and only with many names. |
| A failing disk must not keep `unconfirmed` back. | Search: it was shown and not stored, and a restart in 1970 made the letter `pending` again. | That letter's state is a 503 until the lapse is stored. |

## Left as it is

- After a rollback with no sign, a letter that the old disk accepted can have a number below the destination's last. It fails at once. Numbers that
  start at the time of day would save most, at about 6 bytes for each mark in each packet. Not built.
- After a catch-up in doubt, a letter that names the old era is `unknown` if its sender restarted after it may have left. Only the time of day could tell more.

## What a review found

A reader who had not written the code looked where the search does not: at logs that live long, and at friends with little room. The search's runs last minutes
and their disks are either large or quite full, so 30,000 seeds had shown none of these. Each row was then shown by a test that failed, in the simulator or on two mailboxes alone.

| Guess | What happened | Now |
|---|---|---|
| A trim stops once it carries a batch's worth. | It took a few small records and then the whole of an earlier trim, which so grew at each round: 80 KB after 3,000 letters of 5 KB. Past 1 MiB the store would refuse it for ever. | A full trim is carried alone. The simulator's disk has the store's limit. |
| Friends can be told to drop between trims. | In a row of trims there is no between. The friend filled up, the next trim did not fit, and the node gave 507 for good. | The last floor that was Kept is always told. |
| A friend with no room need not be told anything. | Second copies took its last bytes, or its share shrank, and it never heard what to drop. | Batches leave 1 KiB. A share shrinks no faster than its shelf. |
| With no friend answering, only the node's disk counts. | It accepted more than its friend could ever hold, and what is not safe cannot be trimmed. | It goes by what its friends last said, and stores its share for the next boot. |
| Live is close enough to the truth. | With small records it is well above it, so no waste showed. Acknowledging a full share of 32 MiB one by one used up the spare room first. | A log that is out of room for small records goes round whenever some of it has died. |
| A full reserve means a large disk. | 43,000 outcomes and ids filled a share of 4 MiB for good. | The friend says what the share is. |
| A sender's outbox bounds its verdicts. | One stopped letter keeps all later ones. At 400,000 the sender waited for ever, as only a new verdict lets old ones go. | The limit counts from what the new record would keep. |
| A shelf takes what its batches take. | One old batch at its front kept any amount of labels, repeats and dropped batches. | The keeper moves it to the end. |
| The clock will not reach a century. | A time of day that jumps by years adds up, and later batches could not be read. | Time spent off counts for 40 days at most. |
| A friend's batches are soon copied again once it has left. | With one friend left, whose link was down, they never were. A wipe during the copying lost 36 of 40 delivered letters. | They are, and the others keep the old list until then. |

One hole is left. The cure for all of a full friend is to trim, and a trim must be safe. So a node whose unsafe batches don't fit at any friend stays full until a friend gets
more room or it gets another friend. That can still happen if its friends lose room while it is cut off. A trim that could replace unsafe batches would close it,
and is not in the model.

## The search at the end

Seeds 9,000,000 to 9,099,999 ran at fa019c6. One had a loss by the judge's rule at the time (9026277), and [that rule was wrong](judges.md). It looked as if the work was done.
Seeds 9,100,000 to 9,199,999 then ran at 4bed4e2, and three had more than lateness. All three fail at fa019c6 too. The first was fixed in bdd83be.
Seeds 9,200,000 to 9,299,999 ran there, and gave three more, which fail before that fix too. **All but the first are open.**

| Seed | Finding | What the trace shows |
|---|---|---|
| 9199897 | `delivered` became 404. | The sender and one friend were wiped within 0.4 s of the answer. Another friend's link lost 90% of its packets, and the third friend was well. The catch-up found one batch missing, and later ones present. That batch was confirmed with one copy when the wait of 2 s for the second ran out, as the lossy link kept moving and was never late. Now one more friend gets it after 1 s. |
| 9104473 | A `delivered` letter was never read. | Of two nodes, one is wiped as the other goes back on an image, which is outside the assumptions. The reader's cursor, from the lost branch, then passes over a letter that the old disk took. The judge does not count it apart. The node knows that history is gone, so it might still show that letter. |
| 9169710, 9222323 | A node gives 503 for good. | It gave up both its friends, and was wiped again. With no friend and no store it waits by design, but the judge expects it to take mail to itself. One of the two must change. |
| 9222297 | `delivered` became 404. | All three nodes are rolled back to before the letter, which is outside the assumptions. The judge does not count it as erased. |
| 9231494 | A letter had no outcome by the end of the run, which was past its deadline. | Not traced. |

These were only late. Of the first row, most are a 429 with no overload, and a few are cold starts that did not settle. Another 353, 341 and 340 seeds were late as large copies crossed slow links.

| From | Seeds |
|---|---|
| 9,000,000 | 9003971, 9005970, 9007567, 9011631, 9016214, 9017056, 9017528, 9018420, 9036610, 9036973, 9037423, 9048525, 9050908, 9051143, 9059954, 9060489, 9060514, 9067375, 9067627, 9070097, 9074163, 9074573, 9080100, 9083564, 9098472 |
| 9,100,000 | 9103312, 9106622, 9109397, 9110455, 9110621, 9111639, 9123271, 9124666, 9127882, 9130722, 9132304, 9132335, 9143117, 9147632, 9148202, 9154527, 9158325, 9165481, 9172045, 9178987, 9188614, 9190136, 9191314, 9196196, 9196924, 9199887 |
| 9,200,000 | 9212579, 9218339, 9220158, 9220881, 9221198, 9221942, 9224814, 9228240, 9236777, 9248974, 9252160, 9255575, 9263744, 9266388, 9269320, 9277948, 9281722, 9282407, 9284962, 9299194, 9299932 |

## Two late fixes

| Choice | Not chosen | Reason |
|---|---|---|
| A lapse is shown only once it is stored. | Showing it on time from a failing disk | A restart in 1970 took it back. A 503 costs only time. |
| That 503 is for a failing disk, or a letter that was overdue at opening. | A 503 for every letter of an earlier boot | A client that waits could get one at an ordinary deadline. |
| After 1 s, one more friend gets a batch that lacks its second copy. | Counting a friend as late by the age of what it owes | Not tried. It might copy large batches again on slow links. |

The last is a second rule beside lateness, and was added for one seed, 9199897. It narrows the hole and does not close it: after 2 s a batch is still confirmed with one copy.
One rule for lateness should replace both.

## Worse runs on the way

On single machines of 8 cores, which are too few, the storm of 1,000 real processes had a p99 of 1,657 and 3,019 ms at 5493937, against 1,760 and 11,625 at e73af8b.
`slow` had 2,319 against 2,011. A simulated hurricane of 40,000 on a draft of the directory had one late letter, which was not traced. Two others were stopped unfinished.

# The wrong answers of a half-open node, and its trims

[The half-open node](half-open.md) kept a flooded clinic working, and brought three ways to lose or undo a change. It also freed no space. Figures are from the simulator, unless they name real processes.

## A repeated key

A repeat undid a cancel, or took back `delivered`, where only a dark friend had the record. A wait is right whatever that friend holds, so this was a bug.

| Option | Verdict |
|---|---|
| Refuse a key whose end is in hand | Built first. It misses exactly the dark records. |
| Accept, and let the destination judge | It knows nothing of a cancel for a letter that never left. |
| Answer 202 for a pending first try that is in hand | The catch-up may turn out not to keep that record. |
| Refuse every key | Nearly all mail has one, so nothing would flow. |
| A header that says "first try" | No extra call. But a repeat after a mere restart of the half-open node would wait for good, and each client would have to store a second thing. |
| **A stamp inside the key** | One local call. Whatever stores or passes on a key needs no change: batches, alerts, the file of a list's run. |

The stamp is a MAC of the half-open era, so nobody has it before the loss, and it lasts through restarts. The page gets it just before a draft's first try, and not as the draft is typed: a text that is written while the node is drowned must flow.

This deleted more than it added: the rule that a keyed letter needs a destination with its whole history, twins across a half-open era, the warning for a repeated outcome, and three allowances of the judges.
The price is that a program with keys of its own gets 503 until the node is whole, as from 0c78beb7.

## New mail that passes an old letter

| The old letter is | Now |
|---|---|
| In hand | New mail waits, as before. |
| At a friend in reach, and still being fetched | New mail waits for the fetch. On real processes, a pair at 9,600 bit/s had lost a letter of 20 kB in 4 runs of 4, with no friend absent. Incoming mail does not wait. |
| Owed by an alert that is in hand | The offer gets 503. |
| Only at dark friends | It is passed. This is the limit. |

Waiting for the whole fetch held all outgoing mail behind the page's history, which `TestNotesHoldUpNoCatchUp` forbids. So every 16 KiB the log gets a signpost of five bytes, in a batch that is written anyway: a filter of the names with pending mail. Other names wait only for what follows the last signpost, which is fetched first.

Accepting and holding failed for alerts: the held letter has a number, and the alert's would get a higher one. Giving the held letters new numbers once the node is whole risks a wrong order if it crashes between the two writes.

**The two histories.** The destination and the sender's friend C are off. In one history the sender accepts a letter, with copies at A and B. In the other it accepts none. Then it drowns with A and B, and C and the destination return. Every disk in reach is the same. In the second history A and B may never return, so a wait would stop that name's mail for good. The new letter must therefore leave in both. `TestLimitNewMailOfAHalfOpenNodePassesALetterThatOnlyAbsentFriendsHave` plays them.

The destination can prove nothing, as the old letter never left. It could still be sent late and marked `recovered`. But then a warning could follow its all-clear with nobody's choice in that, whereas a failure is told to the sender, and a repeat of the key sends it.

Keeping more narrows this, and does not end it. If C was on, a note at every friend before each 202 would tell the histories apart. That is an exchange with each friend for each letter to an idle name, and another to clear it. It would then hold a name's mail for a day, for a letter that in a flood is mostly gone. It was built later, [for letters that wait](waiting-letters.md).

## A passed message on the page

The page has no copy of a text that is still in the inbox, and the inbox drops an abandoned entry as the node becomes whole. It now hands those over once, and the page stores the ones that have a read mark. Keeping them listed would have given them to programs out of order.

## A crowded destination

A destination forgets verdicts below one number. A sender let it forget as soon as it was short of room, which made an old letter `unknown`, or failed a passed one early. But a few verdicts make no room. The sender now does so only once 256 have followed. A lower bound on the wire would end the rest, and was not built.

## Errors as friends return

Before a pause the log drained for 2.5 s at most, while clients went on writing. So calls were cut off in doubt, which is a 500. A client that wrote every 50 ms saw this:

| Delay of each link | One friend returns: 500s, 503s | Two return in turn | Now |
|---|---|---|---|
| 2 ms | 0, 1 | 0, 47 | None |
| 40 ms | 1, 10 | 3, 192 | None |
| 150 ms | 6, 22 | 12, 164 | None |
| 400 ms | 17, 62 | 45, 319 | None |

The drain now waits for each record that a call awaits, and the API holds new calls back until the pause is over. It does that before it checks their tokens, as the pause may bring a revocation. Refusing writes in the log would have broken calls of two steps, such as a photo and its row.

## Trims

The half-open log trims as any other. Four things differ.

- **Friends drop within one term.** Their one floor would take all from before the loss. The new verb changes no stored label, and 0c78beb7 skips it, so such a friend keeps all until the node is whole.
- **The fetched batches move** to the end of the node's own disk, once the trimmed bytes behind them outweigh them.
- **A trimmed batch at a friend is no sign of a loss.** My first version knew that only while the log was open. After a restart it took one for proof of an old disk, and a letter became `unknown` (seed 9200144).
- **A ruling may have kept what is trimmed later,** if friends are on only in turn. The final catch-up takes such batches for replaced, as their own era shows. Without that, `TestTrimsAfterARulingCostNoHistory` fails.

No user needed a change. Each record that bears on the hidden past was carried already: tombstones, abandoned letters, the notes of passing, and the acknowledgement.
The search's floods seldom write enough to trim. So 600 seeds also ran with a slack of 2 KiB in place of 64, and none failed for it.

### Freeing the inbox

Trims alone gain a clinic little, since no acknowledgement freed mail: a dark friend may know of another named reader.

| Option | Harm |
|---|---|
| **Never free** | All mail stops once the inbox is full, until the owner gives the friend up. That frees the same mail. |
| Free at once | A reader that is a minute late misses mail. |
| Free once room is short, if every reader in hand has come back | A reader misses mail only if all its records are dark, and it stays away until the inbox has filled. |

The last was built in c016fc79, and called a limit. A second reader refuted that: such a reader got none of 8 letters, with no error, and a wait is right in both histories. So it was taken out again.

## Ages

The search found three wrong ages in about 6,000 floods, all in how a whole log dates what came before a half-open era.

- The era knew nothing of the last term, so no date counted, and the time off was missing (seed 9301416). The era that the node has just left is surely the latest, so its date now counts.
- One era's terms lay on both sides of another's, and its clock was corrected against itself (9301433).
- The era had set its clock by a batch from before a step of the date, whose note came later (9301036). I had believed that this clock cannot gain.

In a fourth (9401453), the era sorted before the last whole term, and was dated like a disk that turns up late. With the date set back, its mail was 12 hours old and failed early.
Such a term is now also dated by the first batch that follows its return, and the lower age counts. My first try compared dates with their steps taken out, but those add up in the order of terms, which is just what is wrong there.

Seed 31653 of the roles' aim was listed as a fifth. It was the first of these: it fails on the commit that listed it, and passes there with that fix alone.

**One is open** (40323 of that aim). A half-open era knew nothing of the last whole term, and a second loss has taken the node's word that it came later. So no date counts between them, the age is too low, and the deadline comes late.
For the same reason, two pending letters to one name have no order then, and neither is sent (521085).
I took that for a limit, since the term might have run last with its date set back. A second reader refuted it: such a term would have asked the friend that holds the era, and would list the era or a doubt. One that lost nothing came first. `Follows` does not use that yet.

## Two unknowns that stay

An alert's own name can be `unknown` though it was never taken (9401608). The catch-up that ends a half-open era knows better, but may say `expired` only once every friend has the alert's end. A second catch-up before that forgets it, and the node has lost history.
A passed letter with 256 others behind it at a crowded destination fails early. It could not have arrived anyway. Both answers are true, and a fix would only make them definite, so they are listed with the unwelcome ones.

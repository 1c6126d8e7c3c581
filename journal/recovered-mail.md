# Mail that cannot be both kept and in order

Five known issues had one shape. A destination opens without a stretch of its log, a reader goes on, and the stretch turns up:
at a friend that is put back from a copy (K9), at a friend that a backup did not know (K11), or on a disk that was given up (K19).
If the term in between is lost too, a reader also got mail twice (K10, K16). All figures here are from the simulator or the model.

## The order is a limit

The destination has taken m1, and has lost every copy that it can reach. m2 arrives.

1. No other copy of m1 is left.
2. One is left, on a disk in a drawer or at a friend that is off and that no list names. It comes back next week.

Until then every disk and packet in reach is the same. In the first history m2 must be shown, or mail from that sender stops for good. So it is shown in the second.
m1 must then be dropped or come after m2. Its sender may have heard `delivered`, so it comes, and is marked `recovered`.
A sender that kept every body for ever could send m1 again, unless it has lost its disk too, as in seed 850488473.

That seed is K9. It shrinks to two letters and twelve faults: the destination and both its friends are wiped, one of which is the sender.
The second reader gets the later letter at 57.5 s. At 86.4 s the other friend starts on a copy that has the first.

## The doubles were bugs, up to a limit

A reader has had a letter in a term of which no record is left. A disk from before that term comes back with the letter.
[An earlier note](bugs/ignored-entry-outlives-its-ruling.md) called this a limit, as two histories leave the same disks and the same cursor.
That holds only for a cursor that is a position. The cursor is the one memory that survives, so it can name letters.
It now has a keyed hash of 6 bytes for each of the last 32 that were older than the catch-up. Younger ones cannot be on a disk from before it.
A node that has never caught up gives the same cursors as before.

Two cases remain.

- **More letters than a cursor can name.** Any subset of n letters may have had a copy, and so have been read in the lost term. A cursor of under n bits is the same for two subsets.
  To skip a letter loses it in one history, and to show it repeats it in the other. It is shown, marked, with the same id, after a refusal that warns its reader. Any bound has this case. A longer one costs every call.
- **A reader with no cursor.** It has read and acknowledged in the lost term, or it never came. Nothing that is left differs, so the letter is shown, and cannot even be marked.

## How much to mark

1,000 seeds of `--aim history`, from 500000000. A mark is needed if the judge would otherwise count that read as out of order or as a double.

| Rule | Marked | Needed |
|---|---|---|
| All that turned up late, lies on a fork, or is older than a lost term of the cursor (a prototype) | 965 | 37 |
| Only if this reader or an acknowledgement has passed a higher number of the same sender, or has been in a stretch that is lost | 99 | 36 |
| The same, with mail to the node itself ordered by its keys | 15 | 15 |

1,000 seeds each of `mail`, `disks` and `friends` had no mark.

The second rule's surplus was all mail to the node itself. Its numbers are places in the log, and two branches of a fork have the same places.
The first two rows also overstate what is needed. In the seed that has 19 of the difference, offers got no answer and were repeated, so they had no order to keep.

A node still marks more than it must in two cases. A later letter that is acknowledged and settled is forgotten, so any acknowledgement past a late entry may have been of one.
And nothing says whose letters a reader had in a stretch that is lost.

## A reader that brings no cursor

The mark at first took such a reader to have had just what was acknowledged. In seed 660017654 it read m2, acknowledged nothing, and then got m1 and m2 with no mark.
The node sees the same calls if a second reader comes for the first time, and a test had asked for no mark in that case. A needless mark harms less than a missing one.
So only a cursor from before the last catch-up now shows that a reader has not had the later letter.

| Option | Verdict |
|---|---|
| Mark for an empty cursor only | The second page of such a reader has a cursor, and would get no mark. |
| Mark for every reader | Simplest, but a program that keeps its cursor and was behind would be warned for nothing. |
| Remember what was listed | A restart forgets it, unless each read is written and copied. |
| Ask a given-up friend whose link has come back before the catch-up ends | It would have kept this seed's order, as that friend returned 50 ms before the end. A later return needs the mark anyway. It was built as well: see below. |

The model found one more case at once: the reader had m2 in a stretch that is lost. Nothing is left that says so, which is the limit above. `ok/recovered-no-cursor` leaves it out.

## A given-up friend that is back in time

It was not asked at first, on the ground that asking is waiting, which the owner has just forbidden. But the catch-up may wait for another friend anyway.
In a test the given-up one was linked for 30 s of that wait and then left for good, and a `delivered` letter that only it held was lost.

A question holds nothing up, so a linked friend that has not answered in this boot is now asked. If it answers before the catch-up has chosen, it counts like any other, until it stops answering.
To the model that is a later give-up or none, so it has no new rule. A friend that is given up after it has answered stays so, since the owner may have found it too slow.
Past the choice the order is the limit above: a friend answers in the next moment, or never.

## A cursor that cannot show its place

Past 32 names, a cursor got repeats with only the mark `recovered`, and the list of outcomes repeated `unconfirmed` with no mark at all.

| Option | Verdict |
|---|---|
| Let answers wait until a friend has stored what they show | Ends the case, but stops mail while friends cannot write, and makes `unconfirmed` late. |
| Longer cursors | Any bound has the same case. |
| Say in the promises that an id can repeat | A program that relies on its cursor would still act twice, unwarned. |
| Refuse the cursor, and give one that skips the doubtful entries | Loses mail that the reader never had. |
| **Refuse it once, and give the same place with a note that its reader was warned** | Chosen. The note holds until the next catch-up. |

A program of an earlier release that keeps a cursor stops at the refusal, so it must be rare. It needs an entry that would be marked, and a name that gave way before the last catch-up.
Names that give way while recovered mail is being read do not count, or every late disk with 33 letters would stop its reader.
The node's own programs know a repeat by its id, so they read through one call that goes on by itself. So does a client that brings no cursor, which would have no way on.

The first rule in the model refused only a cursor that had been in a lost stretch. `ok/recovered-full-cursor` then gave a double in 602,097 states, of a letter with an entry in each of two terms. The chosen rule holds in all 1,787,857.

The judge had allowed a second `unconfirmed` after any lost disk. Once it demanded a warning, 4 of 1,200 seeds and then 5 of 3,000 failed, none of them with a full cursor.
The cursor had named letters by number, and a letter that is lost whole, or lies on a lost branch, gets a new number when its client repeats the key.
Names now go by id, and are dropped once the outcome is listed. So a name means that the last word on that id was `unconfirmed`, and to skip another is always right. That also removed the outbox's table of first numbers.

## Marks that no fault explained

- **Seed 7002441.** Damage at a node and at its friend took the record of a term. The catch-up kept that term's entry as one that had turned up late, and a letter that was taken afterwards counted as having passed it.
  The model counts only what was listed while the entry was missing, and the code now does too.
- **Seed 1490412857.** A sender went back to an image, and gave its next letter a lower number than one that its destination had lost. When that one came back, the wrong letter of the two was marked.
  A first guess was that the mark was right, since an image hides the order. But the same cause let the late letter come out of order with no mark. Of two such letters, the one that was taken in the later term now counts as the later.
- **Seed 689000093 of `apps`, at bbf394a1.** Damage took the record of a term again, so all its entries counted as late. Any entry that had been freed past one was then taken for a later letter that might have overtaken it. Programs with people free out of turn, which is why only this aim showed it.
  That doubt now needs some record that was made while the entry was missing. And what a term's own trim has carried, that term cannot have lacked. Over 120 dice of that trial, 3 had such a mark before, and none after.
  The other way was to have the judge accept a lost record of a term as a cause. But the node has the facts, and the model already counts only what was listed while the entry was missing.
- **Seed 764001485 of `apps`, at 99581a92.** A node lost a whole term unawares, and took a new letter just before a cursor showed that. The entry sorted before the cursor's place in the lost term, so the reader might have had it.
  A node runs one boot at a time, so a letter that is younger than this boot is newer than all of that term. It is no longer marked.

## Wrong guesses

- A name was at first looked up only for an entry that would be marked. The model gave two doubles with no mark: a letter with an entry in each of two terms, and one that is taken again in a new term. Names now count for every letter that is older than the catch-up.
- Each new name at first dropped the oldest. With a full cursor, one recovered letter then dropped the name of the next entry, and so on, and all 32 came again. A recovered letter now drops none.
- The model's judge at first allowed a mark only once something confirmed was lost. A catch-up in doubt also keeps what lies past a hole that was never confirmed.

## Tests

`ok/recovered*` hold in the model, and `without/mark-*` and `without/cursor-names-letters` break. `recovered_test.go` in the packages of the node, the search, both judges and the conversion plays each case.

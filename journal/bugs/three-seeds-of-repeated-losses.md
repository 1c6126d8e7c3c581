# Three seeds of repeated losses: two bugs, and a wait that the judge did not know

They are three of [the four in 20,000](four-seeds-of-20000.md). Each was shrunk, and then played with a list of every batch that a catch-up found, and whether it kept it.
That list gave each cause at once. All figures are from the simulator or the model.

## 660007767: a term listed only the replaced batches that it had seen

1. A sender writes places 1 to 11, the last being an outcome. One friend is cut off after 8. A trim replaces all eleven, and the other friend drops them.
2. The sender loses its disk. The catch-up finds the trim and 1 to 8, so its term lists 1 to 8 as replaced.
3. It loses its disk again, and the friend with the trim is put back to when it had 1 to 11.

The trim is gone, so what it replaced counts again. But 9 to 11 were neither kept, replaced nor unseen, which means void. The catch-up fetched the outcome and threw it away.
The model had the right rule all along, as its terms know all that a floor covers. `without/list-all-replaced` is now the code's old rule. It breaks in 11 steps, and holds in 13,007 states with the rule.

The kind is that a catch-up in between changed what a later one keeps. Looking for that gave three more cases, which no seed had shown. `replaced_test.go` has all four, and each failed before.

| Case | Fix |
|---|---|
| The catch-up in between does not find a replaced batch. | A term lists all that its floors cover. |
| The first finds it, and a second does not. | A term inherits the list, for the 128 boots of its horizon. |
| The trim is lost, and the old disk turns up only after that catch-up. | What counts again and is missing is a hole. |
| A hole lies below a replaced batch, and is then filled. The list is in runs from place 1, so it passed for replaced. | Holes are looked up first. |

The model's new promise was at first too wide, and `random/built-no-room` broke it. It counted the floor of a trim that lay past a hole, which was not lost and had replaced nothing.
A batch that is missing there is a hole. The code keeps one that turns up, as a further case in that test shows, but the model does so only in its late runs.

A term grows by a run of about 8 to 16 bytes for each boot that was trimmed. Its format is the same.

## 660003300: an acknowledgement outlived the record of its term

A destination catches up past a hole, and its reader acknowledges an old entry. It loses its disk, fetches all its batches, and is killed before the catch-up ends. Then its friends lose theirs.
It now has the entry and the acknowledgement, but no record of the term between them. An acknowledgement frees what the log had in its term, and only that record said what this was. So the entry came again.
The first guess, that every copy of the acknowledgement had gone, was wrong. So the judge was right not to excuse it.

| Option | Why not |
|---|---|
| Store the term with the fetched batches | Damage can take that record too. And a stored term of a friend that is later given up must be overruled. |
| Give the acknowledgement the hash of what its term began with, as a cursor has | It holds only if the next catch-up finds just the same. |
| Give it the cursor's 32 names | Up to 192 bytes in every later acknowledgement, for good. |
| Take a lost term to have had all earlier entries | It hides one that was in a hole: `without/lost-term-had-nothing`. |

These were only reasoned. What was built is a **strike**: a record with the marks of the freed entries of earlier terms. It can hide nothing, as it names only what was freed.
None is written if the acknowledgement has a position in the entry's own term, as it has after a catch-up that missed nothing.
An old disk can bring back an entry that was trimmed, so trims carry strikes. At first they carried the last 32. A reader that freed 64 entries one by one then got 31 again, on a disk with ample room.
They now take up to a fortieth of the disk, at least 16 kB and at most 1.6 MB. Some bound must stay, or strikes could fill a small disk for good.
Past it, an entry was freed long ago or lay in a hole, and nothing that is left tells which. It comes again.
`without/strike-old-entries` breaks, and holds in 125,750 states with the rule. A form of it with two letters and a real hole filled a table of 2^28 states, so the model has no position in the entry's own term.

## 660005619: a failure was not yet due

A sender and both its friends lose their disks. Later it accepts a letter with `copies: 1`, and one friend starts on a copy from before that loss. The sender closes to fetch what that has, and waits for its other friend, which is off.
The letter's deadline passes in that wait. Then damage takes its only copy.

The judge knew that the letter was erased, but held that its failure had been due 3 s earlier. It knew only of catch-ups that follow a node's own loss. Promise 2 says "or after its sender is back and has caught up", and questions got 503 throughout.
The loss itself is [the last copy](../limits.md#the-last-copy): the letter was accepted and its one record destroyed, or that record was something else. The id is `unknown` in both.

The wait is a choice, and no impossibility. A friend that was given up has its copies fetched only once all others are answering, and the same could hold for any earlier era.
That was not built. A trim may drop what is put off, so it trades a wait for a loss. And here the other friend was still running when the sender closed, and died half a second later.

The judge now lets a failure wait if a friend is put back to a disk that the node's catch-up had lacked. That ends 30 s after all friends are in reach, or when the node accepts an offer.

## 4729

[Its cause](six-seeds-that-only-looked-new.md#the-causes) is in the promises under "A lost place". The node is on its first loss, and its friend has only restarted. Or it has lost history before, and the friend is on an image from before that.
It has an empty disk and hears the same in both, and must number a letter before a correspondent can tell it more.
The judge now excuses that early failure if every friend was on such an image. It had also called the letter late, since a client that first looks 35 s on cannot show when it failed. That was already allowed for `unknown`.

## Checked

2,200 new seeds broke no promise: 1,000 of `mail` from 670000000, and 400 each of `history`, `disks` and `all` from 670010000, 670020000 and 670030000. The first two bugs took one seed in 20,000 each, so that shows little more than that nothing common broke.

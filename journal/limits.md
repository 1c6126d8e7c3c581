# Which losses and wrong answers are limits

891f273 listed 38 open losses and wrong answers, here K1 to K38 in that order. Fixing them one by one had stopped converging: many are the two sides
of one choice, so each fix opened its twin. A study called 25 of them limits or true answers. A second reader, a model like the first, then went through
those entries clause by clause, and looked for a fix that keeps the other promises. Figures are from the simulator unless they say otherwise.

A case is a limit if two histories look the same to every node that must act, and the promises ask for different things in them.
After several lost disks a true `unknown` or an explicit failure is also a right answer, and gets no mechanism of its own.

## What was refuted, and fixed

| Clause | The claim | What it missed | Fix |
|---|---|---|---|
| K1: a friend that is given up takes its copies with it | All copies are lost. | The friend can come back with them. The node ignored them, and then had them dropped, though it keeps what a given-up disk brings back. | They are fetched like any stretch that turns up. |
| K2: fewer sent messages come back if room was short, even for a time | Few copies. | Once there is room, nothing stops a new copy. | A line whose note gave way gets one again, from spare room only. |
| K32: a message that was only refused is `unknown` after any old loss | Refused, or accepted and lost: the log is the same. | The browser is a witness. It knows that the draft was written after the catch-up. | A cursor of the conversations ends in the log's term. The cancel gives one from before the first offer. |
| K36: an old `data/` shows erased conversations until it has caught up | The erasure's only copy is lost. | Friends have the erasure, and the node knows that it is behind. | The conversations get 503 then, like the inbox, and are swept before the first answer. That costs reading them during a catch-up. |

**The friend that returns.** With the waiver simply removed, 4,000 seeds of `--aim mail` from 600000000 had 6,765 erased messages and not 6,951, and 289,911 delivered and not 289,852.
`unknown` rose from 5,378 to 5,424, and no seed broke a further promise. But that aim has no friend that dies for good.
A catch-up waits for every friend, so one friend's return would close a sound node for as long as another is off. So the copies are fetched only when all the others are answering.
The first form of that still lost them, as the friend was told at once to drop what the new term had not kept. They now stay until a trim.
They are also still erased if the friend holds the term of a catch-up that died. `ok/returns-with-*` and `ok/returns-to-sender` hold in the model, and `without/keep-given-up` breaks.

**The notes.** Writing old lines again in the usual way was dropped on paper: notes give way in the order of their writing, so each new one would have turned over the whole megabyte.

## The limits

### The last copy

**Histories.** A letter was accepted, and all its disks are lost. Or it was never offered. Likewise an outcome that fitted at no friend was `delivered`, or the letter still waits.

**Tried.** Copies at every friend only move the line, and multiply the traffic. Refusing offers with no friend breaks acceptance in a blackout.
Showing `delivered` only once it has a copy lets a full friend stop outcomes. Answering 503 until the destination is heard misses the deadline in the other history.
Notes of received messages would keep K2's freed ones, but an acknowledgement must free room at friends, and a catch-up fetches all notes before it opens: 600 kB already take a minute at 64 kbit/s, and the page has 16 MiB.

**Side.** `unknown` for the id, since 404 would be a silent loss. `pending` for the outcome, which the destination then gives again.

### Done alone

**Histories.** A friend has a letter, and goes off. The letter is cancelled, or not. The disk is lost. The same holds for an acknowledgement, an erasure, and a key's first try.

**Tried.** Refusing the cancel makes the letter arrive in both. Holding recovered letters for a person breaks the 30 s. The browser could repeat an erasure, but only the device that made it, and only if it is opened first.
A cursor could name keys, but not all of them. [An earlier entry](bugs/kb20-kb18-confirmed-alone.md) has more.

**Side.** Send, show and take. Otherwise each lost disk after a blackout would fail all waiting mail.

### Lost history

**Histories.** A letter was taken and read, and the only friend that knew has lost that. Or it was lost on its way. To take it again doubles it in the first, and `expired` or `delivered` is false in one.

- K17: a friend has only a mark, which stands for this letter or for another. If a later letter had a copy, the reader has had both or neither.
- K18: the former friend held such a verdict, or nothing.
- K23: each copy is the latest, or both are from before a letter that only these two disks knew of.
- K31, K33: the sender's lost note said that the letter had left, for an era or for keys that are gone. Or there was no note.
- Both ends are friends and lose their disks, though other friends have the letter. It never left, or the two were cut off together, each kept the other's only notes, and it was read.
- K15: a friend that has restarted could not write before, so only the two lost disks knew that the letter was read. Or it could, and the letter never left.
- K11: a friend that the backup lacks is off, and has a verdict. Or there is no such friend.
- [A pouch of unknown age](couriers.md#blank-receipts) is K15 with the sender off in place of its disk lost. It was once listed as a limit of its own. It costs a trip, and no `unknown`.

**Tried.** Two witnesses for each verdict break "one friend is enough". Times of day could date K31 and K33, but a wrong clock then gives a double.

Three clauses are not impossible. A friend that adds a node again could still name the highest mark that it erased (K18). `data.stopped` could have its room set aside (K23).
A letter with no copy could be taken again as `recovered` (K17).
Each takes two disks' copies to be lost or unusable, gives the sender a true `unknown`, and would need a mechanism with no other job. None was built.
A fourth, from seed 77301005, [was a bug](second-reading-of-the-limits.md#two-limits-that-were-refuted).
A fifth, [a loss that only a cursor shows](bugs/a-term-that-only-a-cursor-knows-of.md), is left for the same reasons as those three.

**Side.** `unknown`, which is true in both.

### An id with no record

**Histories.** The key's message was delivered and forgotten, or never taken. Or it was accepted with no copy just before the disk was lost.

**Tried.** An id cannot carry its age, since a repeat must get the same one after a lost disk. A filter of forgotten keys grows without bound, and each false hit is a silent loss.
A client that can date its offer does tell them apart, which is K32's fix.

**Side.** `unknown`. If the disk comes back, its outcome is given, as that is true and says more.

### A lost place

**Histories.** A disk is gone for good, or it comes back with a letter. Later mail must flow in the first, so it passes that letter in the second.
For K20, `data/` was emptied, or its disk is late, and the earlier release left no sign. A read error lasts, or passes.
On an image, a letter was accepted before those of a later term, or after them. [Recovered mail](recovered-mail.md) has the destination's side. Its two cases of a double were not refuted.

**Tried.** That the letter cannot arrive in order is the limit. When it fails is only a choice, so K12's early failure could be hidden by saying `pending` until the deadline.
The sender would then learn up to a week late what the node knows now, and the letter would arrive no more often. Where the destination is short of room, waiting also stops later mail.
A repeat that ends with its cancelled first try does just what it does with no fault, as its test shows. A retry of an alert that has run out has been shown as failed, which must not go back.

For K25, this is the node's first total loss, on the day that its clocks say. Or it is the second, and they are slow. It must number a letter before it can hear a correspondent.
The same boot could number it again afterwards. But the id is the number at both ends, so the letter would need two, and after a further loss nobody could say under which it had left.
That takes two total losses, which the assumptions exclude, and would turn one true failure into a delivery. It [was built later](bugs/first-letter-numbered-too-low.md), for letters of the present boot.

**Side.** Incoming mail comes late and marked, as its sender may have heard `delivered`. Outgoing mail fails, as its sender is there to be told.

### An old image

**Histories.** The machine was switched off at noon. Or it ran on, and was put back to its image of noon. No friend that saw the afternoon is in reach.

**Tried.** Waiting for every friend at each start ends it, and stops a town after each blackout. The time of day has passed in both. Any file, boot id or counter on the machine is in the image, and the small boards have no counter in hardware.

**Side.** It opens. Power cuts are the daily case, and whoever puts an image back can empty `data/`.

### An image and a second fault

**Histories.** A letter was read, the node is put back, and the friends that knew lose their disks or had only a mark. Or the letter never came, the node only restarted, and the same befell those friends.

**Tried.** `unknown` in place of `expired`, whenever a friend has lost a disk and the node has restarted. That is true in both, but gives up a promised answer after one lost disk, to mend a history that the assumptions exclude.
It also leaves the double, and the same false `expired` if the friend is on an image too.

**Side.** The answer that is right with no image.

**A carried letter is the exception.** It is [`unknown` in both](bugs/expired-before-the-couriers-word.md#the-courier-had-lost-its-disk-too) if its courier has lost records too. A second reader shrank seven such seeds, and failed to refute that: see [below](#a-carried-letter-that-is-unknown).

### A stolen key

**Histories.** The only friend in reach has been revoked. Or the other friends are merely off. A node that could write nothing starts with the same bytes as one that never heard.

**Tried.** Certificates that run out need the authority on line, and right clocks. Waiting for a second friend breaks "one friend is enough". The stolen node need not pass on its own notice.

**Side.** Mail flows.

### Unmeasured time

**Histories.** The node and its friends were off for two hours. Or for a second, and its clock was set forward. Or for three hours, and it was set back by one.
The same holds [across a lost disk](bugs/ages-of-two-clocks.md#a-time-of-day-that-was-set), for mail that turns up late. `TestLimitUnmeasuredTimeOnlyTheTimeOfDaySpansALostDisk` pins that.
For an age: a link has always taken 3 s one way and no time back. Or it takes 1.5 s each way, and every clock beyond it, monotonic or not, is 1.5 s higher. Every node reads the same at every event, and the true ages differ by 1.5 s.
An earlier quick round trip tells them apart only for a while: clocks may differ by 2%, which is 1.5 s in 75 s. A link [keeps it for longer](dates.md#bounds-in-place-of-a-guess), since crystals differ by far less.

**Tried.** Friends' times of day are as often wrong. Asking until an answer is quick stops mail on a long path, and a question after the arrival can be held up too.
Other waits were listed here, until [the links timed them](dates.md).

**Side.** The time counts, since mail that is hours overdue can do harm and a failure is explicit. A link's quickest round trip has equal halves, as on nearly all real links. That also halves the worst error.
`TestLimitUnmeasuredTimeALinksQuickestRoundTripIsTakenToHaveEqualHalves` pins it.

### A pipe

**Histories.** The program reads a line, saves it and exits. Or it reads it and dies. The writer sees an empty pipe with no reader.

**Tried.** Acknowledging a message when the next is read never frees the last, so a program that runs once would get it at every run. A blank line after each, as a receipt, changes the output, and any reader that buffers takes it at once.
A writer cannot wait for the exit status of a process that is not its child. Refusing pipes breaks released programs.

**Side.** Reading acknowledges, as `--ack` says. `--exec` has the exit status.

### Earlier releases

**Histories.** A letter of e73af8b was urgent, or not: no piece, entry or outcome says. An alert of 843aa44 began after the node's loss, or before it, and a letter that is lost has arrived.

**Tried.** The sender's page may still know of the urgency, but only for mail from the page, and asking needs a new message for one upgrade. The alert's age against the term's time of day would rest `expired` on a wall clock.

A peer that is not upgraded is no limit of the design. It keeps its own bugs, K15's double among them, and the other end could only refuse its mail.

**Side.** No mark, as marking all would raise false alarms. `unconfirmed`, which is true in both.

### Lines that 9ca07a8 hid

A second reader refuted the clause of 128 starts. The rest stands.

**Histories.** 9ca07a8 used one of two files for a person's conversations, and hid the other. She read a letter in the hidden file and then erased that conversation in the other. Or she erased it first, and the letter came later.
The log cannot place the letter's run or the erasure's, as after lost history or 128 starts. That release wrote no time or order with an erasure, so the disks are the same in both.

**Tried.** [The runs that the log can place are ordered](bugs/upgrade-showed-hidden-lines-of-an-earlier-boot.md). The lines' times of day could order the rest, but a wrong clock then loses letters. Waiting brings no new fact, and keeping more is too late for a release that is out.
To hide the lines and keep them would be right in neither: the first history wants them off the disk, and the second on the page.

**Side.** The lines stay, since she can erase them again and they have no other copy.

**Second reading.** A run is a hash of a term and a boot of 32 bits. So a search finds the term of a forgotten boot, in some billions of hashes for each term. That is a cost and no limit, so that case stays a known issue. It loses nothing, and no search was built.
Taking every run that the log cannot place for an earlier one was also looked at. It fails for a stand-in that ran later, on a branch that the log lacks, and would erase those letters. Where a term is lost, the disks do not tell the two histories apart.

### A corrected list after a blind catch-up

A second reader found that this is no limit, and no wrong answer either.

**Histories.** An alert has been cancelled, and its letter to one name has failed. The node loses its disk, and cannot tell that it got everything back. A list with the same key and that name is then offered.
It is a new correction. Or it repeats one that was accepted before the cancel, and whose record is lost, while some of its letters have left.

**Tried.** A refusal is right in the first. In the second it says that nothing was sent, stops the names that are still owed, and leaves only a new key, which gives the alert twice to those who have it.
A second letter to the failed name could arrive twice as well, since the first may still turn out delivered. [The bug's entry](bugs/accepted-correction-skips-a-name.md) has the rest.

**Side.** The list is accepted, and shows that name as failed from the start. That is true in both.

**Second reading.** An answer that is true in both histories proves no limit. And more could be done: once the first letter is `expired` it never arrives, so a second under a new id would be safe.
Nothing false is said, and the name is shown as failed at once, so it stays among the known issues of refused mail.

### Two renewals with no order

A second reader agrees that this is a safe refusal, and no limit.

**Histories.** A node with no date, or a wrong one, has lost its disk and given up a friend. Its folder has one link of a person, and that friend returns with the record of another, which has a higher number.
The folder's link is the newer, made after the loss. Or the folder is an old copy, and the other link replaced it.

**Tried.** A run knows which links it has made itself, and puts those on top. After a restart only the number is left. To store the log's term with each link would tell the two apart, so this is a safe refusal and no true limit.

**Side.** The folder's link is refused, which is safe in both. One more renewal outranks the two.

**Second reading.** Nothing is lost or false, so nothing was built.

### A restored authority

A second reader failed to refute this.

**Histories.** The authority revokes generation 0, and later gives the name to new keys, with a release that writes no date. Or it gives the name to those keys, which are then stolen, is restored from a backup, and revokes generation 0.
Every node gets the same two notices, byte for byte, and so does the authority if it is shown them. The keys must have the name in the first history, and must not in the second.

**Tried.** Dates order the two, but an undated notice has none to compare. Letting any revocation beat undated keys of a higher generation would shut out every name that 9ca07a8 has revoked and then replaced, for good, as the revocation still spreads.
The order of arrival differs from node to node, and nodes must agree. Two dates from a clock that has gone back are the same case, where the notices' lists of revocations do not settle it.

**What is no limit.** The operator knows which history is hers. So `announce` fails, with the remedy, at a node that has the other notice, and fails at a node with no link, which cannot know. What remains is a linked node in a piece of the network that has not heard of the keys. It looks the same as one in a whole network where there are none.

**Side.** The higher generation stands. `TestARestoredAuthorityRevokesForgottenKeysThatHaveADate` pins it.

**Second reading.** The best attempt was to let only a dated revocation beat undated keys, since an authority that writes dates does not stop doing so. But a node on 9ca07a8 strips the date from what it passes on.
So a replacement that runs on it, or is heard only through it, has undated keys after a dated revocation in plain use. Refusing those is no wait that ends by itself: no dated copy need ever come.

### A name that was given twice

A second reader failed to refute this.

**Histories.** A town is cut off, and has one smith. Beyond the cut a copy of the authority has enrolled another, or it has not. The town's nodes see the same, and must deliver its mail in the second history.

**What is no limit.** Once the towns are joined, the nodes could know. Finding it [takes seconds](two-keys-for-a-name.md), or for one pair in 63 a look-up, and a letter that leaves meanwhile goes to one home.

**Side.** Deliver, and warn the sender later.

**Second reading.** A wait for the rest of the network would stop every town that is cut off, and the other home leaves no trace inside it.

### A printed link

A second reader failed to refute this.

**Histories.** A link holds a token. Its owner has signed out, and pastes or scans it again. Or the next user copies it from the history, and pastes it. The browser and the node see the same.

**Tried.** Spending such a token at its first use would end every program and phone that has it, since it is also what `person add` printed. [New links](links-that-work-once.md) are no limit.

**Side.** It opens, or papers that have been handed out would stop working. The browser refuses it only from the address bar. `sharing.test.js` pins both.

**Second reading.** The browser could refuse a pasted link too, but a private window or another browser gets round that. There the node sees only a good token, as from her own new phone.
So the only refusal that works is to revoke the token at sign-out. That is safe in both histories, but ends her other devices and programs, which 0c78beb7 promised would go on.

### A carried letter that is unknown

A second reader failed to refute this, on seeds 5600145, 8640101, 77001023, 77001675, 648001601, 850000007 and 931000034, aimed at couriers.

**Histories.** The destination was off, and the letter ran out at its courier. Or it came on, read the letter and was put back to an image. Then the courier and the destination's friend lose their disks. They can be one node, so one lost disk is enough.
Only those had the receipt and the entry, so every disk that is left is the same in both.

| Attempt | Result |
|---|---|
| Say `expired`, since the second history breaks the last assumption | The six of those seeds that were played so pass, and the test of the second history gets a false `expired`. This is the side that a letter with no courier takes. |
| A damaged store admits only the losses that it can see | The real store already does so, unless its own log or its file of heads is damaged. The first holds the epoch, and the second says where each log ends, so neither can show a friend's copies to be whole. With finer causes it sometimes could. That would help only 5600145, where the simulator reports damage though no record was hit. |
| A sender that stayed on vouches for the destination | It cannot see a short run of the destination beside the courier. |
| The courier notes each hand-over at a third node first | It would settle 8640101 and 648001601, whose couriers had other friends on. It is a new record and a new wait, whose only job is to make a true answer definite. |

**Side.** `unknown`, which the promises allow. The judge knows no such cause and was not changed, so it calls about one in 2,000 seeds aimed at couriers a wrong answer.

### A removal that knew too little

A second reader (a model) refuted the commonest case, and failed to refute the rest.

**Histories.** A boot writes a row, the machine is put back to an image, and a later boot deletes that row's range and restarts. Or two disks take turns, and the row is written on the other one after the deletion.

**Refuted** if the image is of a running node, and that same boot wrote the row. It had ended before any boot on the image began, so the second history is impossible. The log records each boot's parent, and the opening after the catch-up now writes the deletion again with that boot. `TestARemovalOnAnImageCoversTheRestOfTheImagesBoot` plays both cases. This needs the records of those boots' starts, which the same loss can take.

**It stands** if the row's boot began after the image was made, or in a term of which no friend had heard. Each disk and friend then has the same in both histories, and only the time of day differs.

**Side.** Mail and readers are kept, and grants end.

### A dismissed member

**Histories.** The letter left for a member and was lost on its way, or the sender's disk hung just after it had stored that choice. [Both leave the same disk](bugs/a-dismissed-member-after-a-crash.md).

**Side.** The letter stays with that member, since no letter may reach two.

## Three that were not won back

| Case | Histories | Looked at, and not built |
|---|---|---|
| A pouch after a blind catch-up | It was sealed before, and its letter was read since on a blank receipt. Or it was not read. | Only a pouch that was sealed afterwards could be spared. Dating it by clocks risks a double. Publishing the catch-up in the name's record is safe, but reaches only senders that fetch that record, and its only job is to end a wait. |
| A courier's clock | It jumped an hour while off. Or it was off for an hour, and the destination's clock is an hour behind. | Any vote among the three clocks is wrong in one of these. With `ask_first = false`, [only a question](bugs/age-of-an-unasked-letter.md) helps, which gave up over three quarters of that setting's gain at p99. |
| Failed mail that stays `unconfirmed` | A name comes back next month, or never. Memory is finite. | Refusing offers instead would let dead names stop a node's mail for good. 891f273 had the same rule for its disk, and ran out of memory. Asking again from the packed outcome would only turn a true `unconfirmed` into a definite answer, and letters that never left go first. |

## The judge

A report counts the cases of each limit that a scenario can meet. Each condition is worked out from the scenario's faults.
K25's excuse had covered every loss and wrong answer at that node, for good. It now covers an early failure or `unknown` of its own letters to an old correspondent, and those 4,000 seeds needed no more.
One case of lost history that it had called a violation is now excused: a friend that adds the node again too late.
The outcome of a letter that a given-up friend brings back is due 30 s after the friends are linked again (seed 620004880).

An expired alert was delivered when it was repeated after both nodes of a town had lost their disks (7600302 of `--aim alerts`). No disk tells that from a first offer. The judge had looked only for a lost entry, and now counts it as done alone.

## All 38

| K | Was | Is |
|---|---|---|
| 1 | All disks that hold it are lost | The last copy. A friend that returns is fixed. |
| 2 | Freed messages of the page are lost | The last copy. A passing lack of room is fixed. |
| 3 | A program dies behind a pipe | A pipe |
| 4 | A stranger's first store passes | [Fixed](signs-by-proof.md) |
| 5, 6 | A stolen key works, or its notice is forgotten | A stolen key |
| 7 | An old image answers | An old image |
| 8 | An image and a second fault | An image and a second fault |
| 9 | Out of order after all have lost disks | A lost place, [marked](recovered-mail.md) |
| 10, 16 | A double after a lost catch-up | [Fixed](recovered-mail.md) as far as a cursor can name letters, and then a lost place |
| 11 | A restore misses a newer friend | Its `expired` is fixed by doubt. Its order is a lost place. |
| 12 | An early failure after a loss | A lost place |
| 13 | A cancel or an outcome is undone | Done alone, and the last copy. A cancel that shows too soon is fixed. |
| 14 | A repeated key arrives twice | Done alone |
| 15 | Friends cannot write, and both ends lose disks | Fixed. It is now `unknown`, as lost history. |
| 17, 18, 23, 31, 33 | `unknown` after full friends, a former friend, two moves, a blackout or new keys | Lost history |
| 19 | A data disk comes back | A lost place, lost history, and an id with no record |
| 20 | A late mount at the upgrade | A lost place |
| 21, 22 | An empty mount point; a read-only folder | [Fixed](signs-by-proof.md). From e73af8b, K21 is K20. |
| 24 | `unknown` from a peer on 843aa44 | Ends with that peer's upgrade |
| 25 | Slow clocks after a second total loss | A lost place |
| 26, 37 | A clock is set forward; an age is too low | Unmeasured time |
| 27, 28, 29 | An alert's names are spoilt, or falsely `expired` | [Fixed](bars.md) |
| 30, 38 | The upgrade takes back `expired`, or lacks urgency | Earlier releases |
| 32 | A refused message is `unknown` | Fixed, unless it was written before the catch-up |
| 34 | A list arrives twice after a restore | [Fixed](list-receipts.md) |
| 35 | A forgotten key is `unknown` | An id with no record |
| 36 | Erased conversations come back | Done alone. Its caps and the old `data/` are fixed. |

## The 13 stops

891f273 also listed 13 ways in which mail can stop, here in that order.

| Stop | Was | Is |
|---|---|---|
| 1 | A member who lies | Still listed. Mail [gets past one that poses](posers-and-trails.md) as its destination, with exceptions. |
| 2 | One letter waits while no friend can write | Still listed. [The model](waits-that-stay.md#an-entry-that-no-other-disk-knows-of) shows that the wait prevents a double or a hidden letter, unless cursors are redesigned. The status names the remedy. |
| 3, 7 | A disk that takes no writes sends little | It [sends nothing](orphans.md), and the status says so. |
| 4, 6, 9 | A quota, a damaged folder, a copy after a kill | [Fixed](waits-that-stay.md), but for waits that prevent a wrong answer |
| 5 | A friend that cannot read its disk | [Fixed in part](bugs/rc2-friend-that-only-relays.md), and otherwise such a wait |
| 8, 10, 11, 12 | A node stays closed | [Waits that stay](waits-that-stay.md#waits-that-stay), each with a remedy |
| 13 | The first two releases | Still listed. [No middle release links to both](waits-that-stay.md#still-open), and no bridge was built. The status names the remedy. |

## Six that had no proof

A further reader wrote down two histories for each, and then tried to refute them. None stands whole, so each is now a known issue with a test that fails. No node was changed.

| Clause | Histories | Refuted by | What stays a limit |
|---|---|---|---|
| KL6: a double past 32 older messages | The reader had the 33rd letter in the lost term, or did not. | A longer cursor tells them apart, and an inbox is finite. The refusal that it gets is right in both. | The reader with no cursor |
| KL7: 0.6 gave a name again | The letter came before the removal, or after it on another branch. | Until a trim, the removal's record is in the log. | A trimmed log |
| KL7: 0.5 hid a line | It came before the erasure, or after. | A forgotten start can be found from its hash, or could have been kept. | A lost term |
| KL8: a printed link | Its owner pastes it, or the next user does. | To revoke the token at sign-out is safe in both. That it ends her other devices is a cost. | Nothing |
| KL11: a wait with no restore | The owner removed a card and added it again, or the folder is an old copy. | A folder that recorded removals would differ. And a wait is right in both. | The restored node |
| KL12: `unknown` beside 0.6 | The first try arrived, or the key is new. | `unknown` is true in both. After the upgrade, the node also says it to senders that it never heard from. | Nothing. While an end runs 0.6 its refusals are the same bytes, so no better answer is possible. |
| KL16: four clauses | See [above](#lost-history). | Each gives a true `unknown`, and keeping more would tell. K23's room has since been set aside, and the term that only a cursor knows of was a known issue already. | The other clauses |

Of KL16, only K17 has a new test. K18 takes 30 days of simulated time.

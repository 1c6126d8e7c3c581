# Rules that end the known wrong answers

0c78beb7 listed 70 known issues. They had been fixed case by case, and those fixes had caused about half of each round's new finds.
So a study sorted the first 35 by cause, and looked for rules that end a whole class. A second model then reviewed its six patches.
Causes come from reading the code and this journal. Figures say whether they are from real processes or the simulator.

Of the 35, the patches ended 11 and half of another, and one entry further down the list. Nine were no wrong answers, but true waits, safe refusals or a true `unknown`.
Five went by rules 7 and 8, three were limits, and six stayed open. Without tests and documents, the patches added 319 lines and removed 296.

## The rules

| Rule | Lines | What it ended | What it costs |
|---|---|---|---|
| 1. **Mail never changes hands.** A removal erases what was logged before it, after every catch-up. Mail whose person is missing waits under a name like `lost-3f09c2a1b7`. | +91 −159 | A lost or removed person's mail went to the owner, since the owner was the default. A removed person's texts came back to the disk. | The owner must give that name's link to the right person. |
| 2. **What was revoked never returns.** | +23 −29 | A reload under an old folder revived tokens and forwards, since the register took old files for edits. | A forward that is written back needs a new name. |
| 3. **Log first, then answer.** Every invitation is a note in the log, and the higher turn counts. | +94 −47 | A withdrawn invitation could be accepted, an old file showed an answered one, and a restore forgot answers. | Invitations wait for a catch-up. |
| 4. **No removal is forgotten for lack of room.** Time bounds what waits for a friend that was given up, and size does not. | +84 −33 | Long lists of names and cancels were lost, a trim brought a removed reader back, and stopped conversations ignored erasures. | A removed reader's key stays in the log, at about 40 bytes. |
| 5. **Show no conversation before the log opens.** | +6 −21 | Erased lines showed during a start, which trusted a marker file. | The page waits during a start. |
| 6. **Treat related alerts alike:** every repeat, and every list with one key. | +21 −7 | A cancel missed the repeat of a repeat, and a cancelled correction skipped a name. | None. |
| 7. **An age means "at least".** | reasoned | All six failing ages that were measured were too low. | A clock that is set ahead can still overstate one, so an age that rests on the date says so. |
| 8. **Speak to no release before 0c78beb7.** | reasoned | Three entries that only old peers could cause. | Those nodes must upgrade. 9ca07a8 has the same handshake, so it still links. |

**Measured by the study.** Of 103 related scripts on real processes, 97 passed unchanged. The other six demanded that the owner get a lost person's mail.
900 new seeds of the simulator gave the same results before and after. Five failed in both, as the limit "Former friends". The judge called one of them a loss (7400232), but nothing is lost once the owner gives those friends up.
A first draft of rule 4 revived a cancelled letter, because it counted a week that the deadlines had missed. `TestACancelOutlastsALongCatchUpWithNoDate` holds that.

## Two rules that failed

- **[One record for each note](rejected/one-record-for-each-note.diff),** so that none can be half fetched. It ended that loss, but an urgent letter then took 35.5 s behind a trim in the simulator.
- **[Final states wait for a copy](rejected/final-states-wait-for-a-copy.diff).** It changed seven lines, and both tests of a state that is taken back passed. But four others failed, and late seeds rose from 2 to 15 of 300.
  Eleven of the 13 new ones concerned a node's mail to itself, so a second try must exempt that.

The study also advised against making a give-up final. Late disks and images need the same merging code, and mail that comes back today would be lost.

## What the review changed

| Found | Why it mattered | Fix |
|---|---|---|
| An invitation looked open while a friend that was given up had its withdrawal. | The other owner could accept it, and became a friend against this owner's last word. 0c78beb7 had forgotten such invitations at a restore, so rule 3 made this worse. | A give-up ends every open invitation, and says why. To invite again is one step. Going by the era would have ended them at every restore. |
| An alert that came back after seven days lacked its names. | The node had thrown away the only list of whom it had reached. | Names stay past the seven days, until the disk is too full to take mail. The node forgets ended alerts and outcomes then in any case. |
| A removal that came back late erased conversations that were written after it. | The owner may have given that tray's link to the name's next holder. Rule 1 spared her unread mail, but not what she had read. | Such a tray gets a stand-in name too. |
| Nothing told the owner of a stand-in name. | Mail that was called delivered could wait there unseen. | The warning `person_lost`. |
| After lost history, mail for an unlisted person was told to wait for room. | That was false, and lasted until the deadline. | It is refused like any mail for nobody. |
| The tray of a letter was chosen twice, at its arrival and when it was written. | The margin for clocks grows in between, and a doubt at the second choice meant the owner. This was reasoned, and not reproduced. | It is chosen once. |
| Three scripts and a test of returned mail were deleted with nothing in their place, and `FuzzNote` asserted nothing. | Only the handing over was withdrawn. That nobody else frees or reads such mail was not. | `lost_persons_mail_waits_under_a_stand_in_name`, `TestEachOfHerReadersGetsAPersonsReturnedMailOnce`, and a check that a note does nothing beyond the word that it has. |

## Half-fetched lines and pouches

A long line is stored in pieces, and a catch-up can end with only some of them. Any erasure dropped those, since nobody could tell whose they were.
Each piece now names its person and a hash of its conversation, for 16 bytes in 3 KiB. An erasure drops only its own, and a new line displaces them only once it has displaced a later one.
Reading the conversation from the first piece would have needed no new record, but that piece may be the missing one. Pieces of 0c78beb7 still go at any erasure.
A courier keeps the parts of a pouch for seven days of running, after which no letter in it has time left.

## Mail for nobody

Mail for a person whom a node did not have went to its owner and was called `delivered`, and the node wrote back a notice. That is the same default as in rule 1.

| Option | Verdict |
|---|---|
| Take it, drop it, and write the notice | `delivered` would be false. |
| Refuse it, and write the notice | Senders on 0c78beb7 would read why. But `send --wait` and the outcome would not say, and a notice that is owed needs a record of its own. It had caused three bugs. |
| Hold it until its deadline, in case she is added | A mistyped name would be noticed a day late, and the letter would hold up later mail or need a siding. |
| A new reason | Programs that know only three would break. |
| **Refuse it, with the cause as a flag on the report** | Chosen. 0c78beb7 skips the flag and says `expired`, which is true. Couriers carry reports already. |

The model needed no change, since the destination already refused letters of its own accord. It does so as soon as the letter is whole, as it does for a cancel. In turn, each of a run of such letters would cost later mail a round trip.
A refusal is final only once all the destination's friends have it. So the sender calls the letter `unconfirmed` at once, with the cause, and does not leave it pending while one of them is off.
The cause can be lost where the refusal is packed or forgotten first. The outcome is then a plain `expired`.
A node that has lost history gives the same answer. It has no such person now, as its own list shows, and the sender can write again once she is added.
Her own node refuses the offer with 400, as there is nothing to wait for.

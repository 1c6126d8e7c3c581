# Whom a renewal is for

`person renew` at a half-open node wrote the row in hand again. That row can be a removed person's, if the name passed on while the friend in reach was off. The new guest then read the old one's mail, and the old one's forward got hers, for good (F136).

## Options

| Option | Why not |
|---|---|
| Refuse until the node is whole. | A shelter that is restored after a flood would give no guest any mail. |
| Always give her a new tray, and merge it later. | Nothing is ever mixed. But the usual case, in which the name has not passed on, would lose what she wrote on her page meanwhile, and her id. |
| Keep the renewed tray for good, and list her real one as `lost-ID`. | A forward with the removed person's `person_id` would work again. |
| **Lend her the tray in hand, show nothing old, and let the older rows overrule the renewal.** | Chosen. The usual case changes nothing once the node is whole. |

The holder is a function of all the versions of a name's row, so it is right even if no write succeeds. If she turns out to have another tray, the entries that came meanwhile follow her, and so does a token that was made meanwhile. So do the ids and keys of the letters that she sent. Her cursors, her readers and her page's lines [follow too](bugs/a-tray-on-loan-kept-her-lines.md).

## What proves the holder

A token in the folder names a tray, but an image has tokens too. Only a file that has the birth time which it was given, in the same folder and the same boot of the system, is surely no copy. Marks of the hardware would outlast a reboot, but not tell a card that was imaged again. So after a real flood there is no proof, and the renewal is a guess.

## Letters that were waiting

A letter from before the node's restart may be for the earlier holder: nobody knows when the lost disk stopped. There are three answers. Taking it can be the wrong hands, and refusing it fails mail for a past that the node cannot see. So it waits.
At first such a letter left, blocked its sender's other mail, and was cancelled after 10 s. A question for room now has the letter's age and `reply_to` if its destination is half open, so it stays aside. A sender on 0.7 gives neither, so its letter leaves, and expires if it holds up other mail.

## Wrong guesses

- Calling her a successor whenever her name has two rows with different trays broke a test in which a removal had settled that. It now takes a tray that has a tombstone, which only a renewal by 0.7 leaves.
- A veiled tray that simply ignored the order showed a sender's new letter ahead of her unread one. That letter now waits at its sender.
- Lending a new tray to a name with no row in hand let her be renewed (KU9), and was undone. Her tray then changed every time, and a tester showed all that does not follow her: a repeat went twice, and her letters passed for the node's.
- The sign of a token's file was first appended after the file was saved. A power cut then left NULs in it, and locked her out. It is now written before the rename.

# Harsher seeds, and narrower excuses

All figures are from the simulator.

## The problem

Testers found losses and wrong hands at half-open nodes of 0.7 (bf5794b4), where thousands of seeds had passed. In those seeds nobody wrote to a person from another node, no friend had old copies while the others were off, and every disk had 8 GiB.

## Options

| Option | Result on 0.7 |
|---|---|
| Small disks and other dates on ordinary floods, with the old checker (a prototype) | 100 seeds found nothing. Two dark friends and any step of a date were excused. |
| The same with one dark friend, and no excuse beside a friend that stayed on (seeds from 2,000,000,000) | 12 of 60 fail, 11 of them by F141. Nothing shows F135, F136 or F138. |
| Rows that name a person | Not built. Order, waits and refusals hold for each tray, so most rules of the checker would have to change. |
| **Plots for each condition, and guests with a judge of their own** (seeds from 3,000,000,000) | 70 of 400 floods fail. |

The guests' writer is a node of its own, so the checker need not know what its rows wait behind.

## What 400 floods find on 0.7

`voltmesh-lab search --aim flood --from 3000000000 --seeds 400`, with today's lab on that release. Seeds are given by their last digits, and told apart by their symptom. 2 and 14 were traced. None of the 66 seeds in the table failed on the fixed code.

| Bug | Symptom | Plot | Seeds | Such as |
|---|---|---|---|---|
| F135 | A guest never gets a delivered letter that lay between two failed ones. | guests | 34 | 2, 14 |
| F135 | A cursor skips a delivered letter. | a stale friend and a small disk | 2 | 93, 142 |
| F136 | A renewed link opens the last holder's tray. | guests | 16 | 5, 34 |
| F138 | The disk stays full, and offers are refused. | a disk that fills | 2 | 41, 116 |
| F141 | Mail fails an hour early. | another date | 6 | 149, 203 |
| F141 | Letters to a name that has passed on expire at once. | guests | 6 | 29, 53 |

Syncs that fail or hang under a repeated call found nothing on either side. F149's causes lay in the store and the folder, which the simulator does not have.

One core plays about this many such seeds in a minute, on a busy machine: `alerts` 1,400, `couriers` 680, `disks` 670, `mail` 640, `network` 420, `history` 400, `office` 320, `roles` 75, `flood` 65 and `apps` 25.

## Excuses that were taken back

| Excuse | It now takes | Planted faults |
|---|---|---|
| KC2, passed mail, in both judges | No friend was in reach both while the letter waited and after the loss. KS1 is a violation again. | With the node's notes switched off, the checker finds passed mail in 7 of 80 floods of the plot "one friend stays". It had excused all 7. |
| KC5, a double after `lost_place`, in both | The letter turned up late, and its reader has since passed 32 older ones. | Histories with 31 letters, no mark, or no disk that came back. |
| KC6, a flagged age | No friend of that node stayed on and in reach. The three seeds that came with the excuse still pass. | Both flags beside such a friend. |

At first, 300 ordinary floods did not miss the notes at all, which is why that plot exists.
An "at least" may still be too low by any amount if no friend timed the restart, since the manual promises no more.

## Wrong guesses, and what the judges had to learn

- The first guests lost their mail on both releases. The lab had acknowledged for the whole inbox, which the API never does.
- A key that is repeated after its outcome was forgotten gets that outcome listed again. The manual did not say so, and now does. The checker allows it only after a repeat, and as many later outcomes as the disk remembers.
- A half-open node with a small disk owes new mail only until all its mail comes to half of that disk.

## Left as found

- `apps` 3100000044 loses a friend's entry that was set on an old image, as the lost branch had deleted it and deletions win in that table. It is [the mute's known issue](bugs/older-unmute-undid-a-mute.md), and no fix was tried for the image.
- The checker wants an age right to 1 s where the manual allows 5%, and an estimate out only the way that a date jumped. `flood` 88000031, 88000108, 3000000487 and 3200000125 fail by that, after steps of the date. It was not loosened.
- It does not know that a sender which has forgotten outcomes holds keys with an old stamp for a half-open node, so it calls `flood` 3100000374 late.
- Late, and not traced: `flood` 3100000372 and 3100000808 (a known issue), 3100000010, 3300000194 and 3400000194; `mail` 3100000551; `disks` 3000000142 and 3100000581; `couriers` 3000000037.

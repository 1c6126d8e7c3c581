# Tokens, forwards and invitations in the tables

## The problem

Each had a file, notes in the log, and code that chose between the two. The register of revocations had a lock, a clock and a counter for each label. A talk of the porter was in a file and in a note, with turns, a list of letters that were heard but not freed, and keys against doubled letters. The fault search could run none of it.

## Tokens and forwards

The owner edits the folder, also while the node is stopped, and an old copy of it looks just like an edit. So the folder cannot become a mere cache. It says what she wants now, and the log says what may never return.

| Option | Result |
|---|---|
| A row for each grant, which must be present to work; a deletion revokes | Reasoned. The folder can have a pass that the log has lost or never had, as on a node with no friend, so absence cannot mean revoked. |
| A tombstone over the label at each renewal, and deletions win | Reasoned. A restored node that has given its friends up may not know its earlier term. When one returns, the first link's tombstone has no order with the renewal, and voids it. Today that takes a wrong clock too. |
| The log lists what is in force, and whatever the folder lacks is revoked. No file. | Reasoned. A start on an older folder would revoke all newer tokens, which `old_folder_voids_newer_tokens` forbids. |
| **A row for each pass, which only ever becomes revoked. It names its label and a serial, and a label's highest serial is in force.** | Built. The file, the rows and the imported notes have the same lines, so there is one decoder and one join. |

A pass keeps its label when it is revoked. So a token that comes and goes before the log opens simply takes a serial then, also after a restart, which the special case before it missed.

The file `revocations` stays. It refuses revoked tokens while the log is closed, and it alone shows what has left this folder since the last run. So do the signs of a copy from before there was a register, for as long as 9ca07a8 can be upgraded.
A forward's place among the bulletins stays in its file too. Bulletins are not in the log, and must go on while that is closed.

**While half open,** a pass works only if this process saw it appear, or its row was born since the loss. One that is there at a start may have been added before an old copy was made. `api.token` is exempt, or the owner could read nothing. A dormant token still gets bulletins and the status, as on a closed node.

### Two refusals that stay

- **An edit by hand in a copy from before the upgrade.** A forward that was deleted under 9ca07a8 left no record. So a copy that has it and a copy to which the owner has just added it are the same bytes. File times would tell for `api.token`, but a wrong clock would then revive a replaced token.
- **A renewal with a wrong clock.** In one history, link A is made, the disk and its friends are lost, link B is made with a clock that is behind, and a friend brings A's row. In the other, B is the older, its clock was right, and its folder is put back. Each has B in the folder, and a row for A with a higher serial. Term numbers would tell some of these apart, but not after two losses.

## Links

A used link acted as its token on an old folder until the log opened. Refusing all links until then would shut the owner out of the page just when she must give a friend up.

| Option | Verdict |
|---|---|
| The ticket has its date | A router with no battery clock repeats its dates at each boot. |
| The command asks the node for a ticket | Commands work on a stopped node too. |
| **The ticket has the system's boot and uptime** | One that is newer than the process can have been traded nowhere else. Any other waits for the whole log. It needs Linux. |

## Invitations

A talk is a row. It is written in one change with the letters that it frees, and in another with the letter that it sends. Edits of the friend list are handed to the daemon one at a time.

- **The merge** takes the talk that was opened last, and of one talk its end. An owner's no on the disk that went on always wins, since a clock may be behind.
- **A letter's key is new at each try.** The store skips the change of a repeated key, so a row that an image or an import brings back would owe its letter for ever.
- **The book's clock** has a row of its own. Writing every talk again each ten minutes would be too much for a radio.
- **`invitations.removed` stays.** A command can add and remove a friend while the node is stopped, and the list then shows nothing. A withdrawal gets a line too: with no friend in reach its row has no copy, and a lost `data/` reopened the invitation.
- **A half-open node** answers 503, as any talk may have ended at a dark friend.

## What the tests found

The status at first acted on the log's revocations, like other calls. On a restored node that ended the boot within the call, and two fault scripts got no answer.

In three runs of ten, `--aim apps` has each node add and revoke passes, put old folders back, and invite its neighbours. These faults were planted, with those calls in every run (simulated):

| Fault | Seeds that failed |
|---|---|
| A revocation is not logged | 24 of 100 |
| A label's older token stays in force | 0 of 100 while old folders came only with real starts, and 54 of 60 since |
| The merge of talks takes the older | 1 of 400 |
| It takes the newer | 0 of 100 |
| No pass is dormant while half open | 0 of 100 |

So the search seldom draws a talk that is written on both sides of a fork, or a revocation that only a dark friend has. The packages' own tests play those.

The move saved no lines. The recovery code that went was about as long as the importers, the half-open rule and the hand-over of edits that came. Most of what is left is the three letters' protocol, and the rules for old folders.

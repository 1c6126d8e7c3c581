# Dividing the log

`maillog.Log` had 194 methods in 30 files. It appended and trimmed records, wrote the disk, spoke to friends, judged their answers, caught up, and told its users what each catch-up had kept.
Its writer, trimmer, importer, row and list of friends were embedded, so every method could reach every field. The copier and the catch-up were types already, but only planned requests.

## What it is now

Imports point down the table.

| Package | Type | Methods | Job |
|---|---|---|---|
| `maillog` | `Log` | 51 | Appends and replays records, and keeps their clock and room |
| | `trimmer`, `Import` | 9, 11 | Carries live records forward; fills a log from an older store |
| `maillog/copies` | `Guard` | 59 | Opens and closes the log, and runs a `catchUp` (24) |
| | `Copier` | 65 | Who gets which batch, and how far each has come |
| | `Friends` | 41 | Sessions, and the list of friends |
| `maillog/local` | `Disk` | 21 | Writes and scans the node's own disk |
| `maillog/past` | `Term`, `Evidence` | 24, 16 | What a catch-up keeps, and what readers need to know of that |
| `maillog/batch` | `Batch`, `Row` | | The format, and the index that all share |

Calls go up in two places. `copies` has three functions of the log: fill the row, dismiss the users, and append an empty record. `Friends` has four methods of the guard, and sees its phase.
Users name the part that they ask, as in `log.Copier.Copied` or `log.Past.Had`. About a dozen calls that nearly all of them make, such as `Reached`, `Key` and `Failing`, stay on `Log` and are passed on.

## Options

Only the last was built, so the others have no figures.

| Option | |
|---|---|
| Embed the parts in `Log` | No caller changes, and nothing is divided. |
| A package each for the copier and the catch-up | Both read and write a friend's session, speed and requests, and a catch-up has a copier of its own. Nearly all of `friend` would be exported. |
| An interface for the own disk | It would have about twelve methods and one implementation. A package below the guard gives the same direction. |
| One package for all that speaks to friends, and three below it | `friend`, `session`, `roster`, `request` and `catchUp` stay private to it. So do a term's horizon, forks, tails and waivers to `past`. |

## What is still wide

- `Batch` and `Row` have exported fields. The log adds and trims, the disk raises `Durable`, and the copier raises the rest and sets the holders. A second index for the copier would cost memory for each of some 13,000 batches.
- The guard writes the fields of `local.State`, as one record on the disk has its facts and the log's.
- Within `copies` no compiler keeps the three apart. The guard and the copier set `Friends.dirty`, and read the roster.
- `Copier` is the largest. A third of it only answers questions about the copies, and could be a type of its own.

## How

Each method and field got an owner in a table. A script gave the methods their new receivers, and rewrote each `l.x` as the path from one owner to the other. What had no path was a call upward, and was rewritten by itself.
A second script used the type checker to export just the names that crossed a new border, and to list any use against the order of the packages. It found two.

One slip was caught in that list, and not by a test. A trim that carries nothing read which friends hold its old batches before the copier had been told of them. A private field that wanted exporting gave it away.

## Checked

These are the same byte for byte before and after, in the simulator:

- `search --trace` of 708 seeds from 680000000, with the aims `mail` (250), `history`, `disks`, `friends` (120 each), `alerts` (50) and `all` (48). That is 479,592 lines, with 1,375 catch-ups.
- The reports and histories of a storm and a hurricane of 300 nodes and 60 s, at load 4.

Three tests had reached into what is now another package, and check the same through its door. `FuzzDisk` gave its term to a new `FuzzTerm`. Two fuzz tests of its users had a zero `Log`, which no longer works.

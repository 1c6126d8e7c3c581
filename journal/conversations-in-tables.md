# Conversations in the tables

This replaces the designs of [the file](conversations.md) and of [erasures as notes](erasures.md).

## The problem

The page kept a second store: a file for each book, five side files, and the newest lines again as notes in the log. It had 3,800 lines of code, a lock and two goroutines for each book, and the simulator could run none of it.
Each outcome woke every book, and each book then went through the shared inbox or all notes. A shelter of 1,000 guests used 60 to 69% of a core at rest. When they wrote, a 202 took 54 s at the median, and 200 photos at once killed a router.

## Where a received text lives

| Option | Verdict |
|---|---|
| A row at each arrival, as the file had | A commit and two copies more for each message, and each text twice on the disk |
| A row when a page first asks | Only reasoned. An open page asks at each arrival, and a full disk would show no new mail. |
| **The page is a view of the inbox, and a text gets its row in the event that frees it** | An arrival writes nothing. The row shares the acknowledgement's commit. |

One acknowledgement can free 100,000 messages. So an event moves only what may be in flight: 256 KiB to the disk, and 64 or 2 KiB to friends, by the speed of the link. The inbox holds the rest, and the book has it freed later.
A line remembers the cursor of the call that listed it, and that call finds its text again. So the inbox needed no new method, and format 1's archive and a half-open inbox work unchanged.
A short sent text is in its letter's batch. An outcome's row waits 3 s for another write, as the outbox has it meanwhile.

## Erasing all but the unread

A tombstone hides what was born before it, but an erasure must spare unread mail, and messages whose end their sender has yet to see.

| Option | Verdict |
|---|---|
| A tombstone for each line | 100,000 of them, for good |
| Write the survivors again after the tombstone | Up to 8 MiB, which is not atomic, and fails on a full disk |
| The line is born at its entry | Then unread mail that a friend brings late is erased unseen. |
| **A received line is born when it is read. A tombstone names the few sent ones that it spares.** | One record for an erasure |

The birth is that of a *read mark*: eight bytes in a reserved row, with copies, which no erasure takes. It goes when the message leaves the inbox. So a friend that was given up brings an entry back together with its mark, and the tombstone hides the mark's birth. That ended a known issue, and after a lost disk mail now comes back as read.
Unread mail that a program frees goes to a table of its own, which only stopping the conversations deletes. Its text must still leave the disk once it is read and erased, so any purge takes a local value that is no longer live.

The cost is that marking is now a write with copies, where it was a line in a local file. It was not measured on a radio.

## The store's eviction went

The store evicted the oldest row of the largest owner. The page must never lose an unread or a waiting message, drops pictures first, marks the gap, and keeps a line on the disk when only a friend lacks room. So it chooses, and the store only says what fits.
A line's text is one row, which changes its class: evictable for the newest 8 MiB received and 1 MiB sent, and local for the rest. Its name has its order and the hash of its id, so a start reads no texts.

## Local rows were not yet local

Friends got no local bytes, but four things went on as if they did.

- **Waste.** A log may have as much waste as live records, and friends hold the waste. With 7 MB of local photos, a friend with a small share never had room for a copy. Local bytes now earn an eighth, and less while friends are short. That alone left 0.94 MB at the friend, which was still too much for that share. The price is that a round of trims writes 8 or more bytes of history for each byte of waste.
- **Patches.** A batch that friends get in part has none. A photo's local row shared the batch of its staged letter, which then crossed a link of 10 kbit/s again, and urgent mail waited 55 s. A long row now follows its letter, and a letter begins a new batch after a local record.
- **Doubles.** A friend's copy of a trim has a tick where it carried a local row. The log took that for the row's later copy, and trimmed the row away (1 of the first 300 seeds).
- **Backups.** That trim also takes the row's batch out of the log, so a restored disk lost its older history. A catch-up now fills the ticks from the node's own disk.

## Importing

Imported rows are born before every deletion, so the import can run any number of times: on an old copy of the folder, or on notes that a friend brings weeks later. The files go once the rows are synced, and the notes of lines once the rows have copies. The notes of erasures stay, and filter the inbox.

9ca07a8 could hide one of a person's two files, and an erasure then missed it. The old remedy compared the runs of the two files, which the log often cannot place. But the erasure's note has a place in the log, and so has each cursor in the hidden file. A line that came before an erasure of the other file is now erased, whatever its run.
One case is left: the hidden file came back into use and was written afresh after the erasure, which drops its old cursors, and the log cannot place the line's run either. Take a line that was read before the erasure, and one that came and was read after it. Both leave a run that nothing can place, a number in an unknown term, and a last cursor that is later than the erasure. Only their times differ, and the erasure has none. So mail is kept. A second reader did not refute that. A later line of the same file that the log can place before the erasure would settle some cases, which is not built.

## Measurements

Real processes on a busy server, one run each unless it says so. The scripts are those of the shelter, and the rest is `BenchmarkLarge` of `cmd/voltmesh`.

| | Before | After |
|---|---|---|
| 1,000 guests who have each read 60 texts, at rest | 60 to 69% of a core (an earlier study) | 0.06% |
| They write 20 texts a second: median 202, slowest urgent letter | 54 s, 48 s | 0.05 s, 0.3 s (two runs) |
| Each has a text waiting, and the owner sends 10 a second | 72% of a core, and up to 12 s | 5%, and 0.1 s (two runs) |
| 200 photos at once on a router of 32 MiB | Killed at 32.4 MiB | 24.1 and 24.5 MiB |
| With 100,000 messages: empty the inbox | | 0.31 to 0.36 s, and the rest follows within 9 s |
| Remove their conversation, or erase all | 8 s (an earlier study) | 0.42 and 0.97 s, with the cores overloaded |

The bodies of calls now have an eighth of the memory for mail, which is what saved the router.
A received line takes 110 bytes in the book and at most 136 in the tables, and a sent one 138 and 272 (amd64, `TestMemoryIsNotUnderstated`). The history has half of the memory for mail. So a router of 32 MiB, which has 5.3 MiB of that with a limit of 28, keeps 10,900 received lines or 6,700 sent ones. The file allowed four and three times as many.

## What is still slow, and a missed aim

- A person's first call after a start goes twice through the shared inbox: 27 ms of processor with 60,000 entries. Later calls do not. An index of the inbox by tray would end that.
- A start with 100,000 lines took 2.1 s of processor, since it replays their rows. A quarter of that was a sort, which has been mended since.
- The aim was 1,500 lines. The package has 2,700, and its importer 1,100. Recovery is gone, but the API's rules are not: previews, cancels by key, what a reader has seen, and three budgets.

## Wrong guesses

- A message's `Turn` looked like its place in the inbox. It is its sender's number, so conversations with two homes came out in the wrong order.
- A line that got its copy late was called covered while its outcome had none. After a lost disk it read `unknown`.
- A line that a full disk had cost its row stayed on open pages, and could not be marked (seed 813001052).
- Only the lines were counted toward an import's memory. With fewer than two roomy friends each change begins a batch, which takes some 300 bytes until a trim, and a line is written once more for its copy. The upgrade of 38,000 lines took 42 MiB, and killed a router at every start. With shared batches, 40,000 take 25 MiB (real processes).
- A start after an import that was cut off took the lines for past the budget, as the allowance comes last.
- A file within the disk's budget was taken to fit it as rows too. But a short line now counts about a tenth more, so the upgrade dropped half of a history that was nearly full. The allowance is now what the imported lines count as, in bytes as in memory.

## The search

With `--aim apps` each node's program is its page too. It writes to itself, marks mail, empties the inbox, and erases one conversation, the read, or all. A message binds the node once the history has its copies. An erasure binds it when it is confirmed.
Received lines are not judged on a node that has lost the last copy of anything, and an absent line is not while the page shows a gap. People's pages and the importer are not drawn.

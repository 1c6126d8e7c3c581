# How an alert's unsent name expires after a catch-up

## The problem

An alert ends, and the log has no letter for one of its names. After a catch-up that proves nothing: a letter may have left and been lost with the disk.
Only the name can tell. 891f273 had two ways to ask, and chose between them with two timers.

| Way | Fault |
|---|---|
| A cancelled letter | Its refusal held for the key, so a corrected list never reached that name (K27). It also took a record for each name, which filled small disks and slow links. |
| A query that nobody wrote down | It bound nothing. A lost letter that was over 20 s on its way arrived after `expired` (K28). A name on an old image denied a letter that it had read (K29). |

Each fix of one had opened the other.

## Options

| Option | Result |
|---|---|
| Longer timers | They only move K28, and widen K27. |
| An alert is N letters from the start | Reasoned: 50,000 records are copied before the 202, and K27 then needs no fault. |
| A bar, kept as a refusal under an inverted tag | The prototype. Its tests passed. By reading, it had two faults. The report on a new bar could be that of an older, shorter one. And a barred letter was called refused while its twin with a higher number could still be taken. |
| **A bar that is no verdict on any letter** | Built. |

A bar says: take no letter with this id, up to this number. It is reported as a refusal is, so it counts only when every friend of the name has its mark.
It only keeps a letter from being taken. If a live sender asks about a barred letter, the destination writes a real refusal, which also holds for its twins.

The number is that of the alert's end. If that is from an earlier term, the end is noted again, as a lost branch may have used higher numbers.

## Evidence

The model holds in `ok/bars` (448,583 states), `ok/bars-cancels` (52 million), `ok/bars-and-dst` (9 million) and `ok/bars-fork` (1.3 million).
`without/bar-is-written` is K28 in 13 steps, `without/bar-has-an-end` is K27 in 14, and `without/bar-everywhere` is a case of K29 in 19.
That last run first found nothing: the model allowed no image while a letter from before the sender's catch-up was under way. Runs with bars now do.

The tests of K27 to K29 pass in the simulator, and so do those of two entries about the end of a long alert.

## The price

A name stays `unconfirmed` until all its friends have answered. One on 891f273 skips the bar's field and answers a plain query, which never expires it.
A cancelled letter would settle such a name, but would bring K27 back for it, so it waits for its upgrade.

# A second reading of the ages and the judges

All figures are from the simulator.

**A clock that was known to be wrong still counted.** [Times of day](ages-behind-a-queue.md) choose within a slow round trip. The test of that limit began with a quick letter, which had measured the clocks' difference.
That went with the idle queue. So with a clock 3 s ahead, one pause made an age 3 s too high, also if the clock was set while its node ran. 891f273 says that ages run on the monotonic clock.

- **Fix.** A name keeps its last reading that was good to a second, in 16 bytes of memory. That clock is taken to have run on, or after a restart the times of day to differ as before. If agreeing times of day fit too, the younger age wins.
  Four histories went from 3 s to under 0.5 s. Two waits between clocks an hour apart are now timed too.
- **Left.** A sender with no such reading since its start. The ends cannot tell the two histories apart, but each link has had quick round trips, and could add up a packet's time hop by hop, wires and sockets included.
  So it is a known issue, and a limit only across a link that has had none. It was not built then, as it seemed to change every packet. [Dates](../dates.md) have since replaced all of this. No direct letter fails early by it, since only its sender's clock ends it.
- **Not taken.** Believing the times of day only if the request was marked as congested misses a pause. A friend's vote on the clock misses a town that is wrong together.

**Mail from before the log's zero** (seed 91006038). After a wipe and a give-up the log's clock starts again. The times of a letter that the friend brings back later were moved onto it, but stopped at zero.
So its age left out all its wait before the loss: 90 s for 210 s. A letter's or an alert's acceptance may now be negative. Starting the clock high would have made old stores that turn up late seem overdue.

**Planted faults that the judge let pass,** and now does not:

- An expired message arrived on a repeat, though its destination and that one's friend had lost their disks 97 s apart, with time to copy again.
- A sender with one friend in reach was excused for the bytes of a second friend's copy.

The couriers' model also excused passing a letter whose tray had been emptied again. It holds without that.

**The judge was wrong on seed 7800467** of `--aim mail`. A letter had one copy, that disk was wiped, and an older copy of it came back 36 s later. The outcome came 5 ms after the catch-up, but had been called due while no disk had the letter.
It is now due from that disk's return, as it was from a given-up friend's.

# Bulletins

## The problem

An urgent alert to 40,000 names would take 5.5 hours, since it is 40,000 letters. A warning should cross each link about once, and reach a home that is
switched on after its sender has gone. It must show once and in order, and never come back. The hard part is the last: many routers have no clock that runs while they are off.

## The design

Every node holds the same small set, and friends compare theirs. All options below were reasoned about, and only the chosen ones were built.

| Question | Chosen | Lost, and why |
|---|---|---|
| How does one end another? | Each has a signed topic, and the highest number on a topic stands. A withdrawal is a bulletin with no lifetime. | *It names the id that it ends.* A chain of replacements must then carry all its links, or a list of ids that does not fit a parcel beside 1,000 bytes. *Each lists those that stay in force.* A sender that has lost its disk would withdraw all its warnings by sending one. |
| What stops an ended one from coming back? | Ended ones stay in the set, whole. A node keeps each sender's last 32 topics, and refuses anything older. | *Short marks in place of ended ones.* That is a second kind of entry, unsigned, and a text that must be fetched again when a clock was wrong. It would save a new node 35 kB for each sender at most, once. |
| When does it end? | By its age, which monotonic clocks count from hop to hop. Time spent switched off is a guess, kept apart. Friends take only what another has counted. | *A signed time of day.* A router whose clock is wrong would drop every warning, or show old ones. *The greatest age that any friend gives.* One wrong clock, or one liar, would end a warning on the whole coast. |
| How does it cross a link? | At once and whole, to each friend that is not known to have it. One message is on its way at a time, which gives the order. | *Offer, then fetch from one friend.* The text would cross once for each node and not once or twice for each link, which a shared channel would like. It takes three crossings a hop, and a timer for a friend that fails between them. |
| What is a cursor? | The set of bulletins that its reader has had, at 6 characters each. | *A place in a stored feed* does not outlast a lost disk. *The highest number of each sender* skips a bulletin that a wrong clock or a liar has made late. A missed warning is worse than a late one. |
| Where is the right? | A permit of its own, which the same messages spread. A bulletin's signature covers it. | *A field of the notices.* 891f273 stops at a notice that it cannot read, so revocations behind it would be lost. |

## Results

[The measurements](../docs/measurements.md#bulletins) have three storms of 40,000. 99.9% of the nodes had it in 380 to 420 ms, against a target of 4 s.

**Wrong guess:** that mail would be slower. Its p99 was 7 to 8% *lower* with the bulletin on all three seeds, and that of the worst 10 s 12 to 16% lower (1,557, 1,843 and 1,732 ms against 1,304, 1,585 and 1,531).
The cause was not traced. The likely one is that the bulletin tries every link just as a tenth of them fail, so fewer letters are the first to find a dead one. If so, that moment flatters the cost to mail,
and a wave of pings after many failures would shorten the tail by about as much.

**Wrong guess:** that of two ages which both rest on the time of day, the greater is right. The first version had that rule, and a tester broke it on real processes: after a blackout of the whole town no age is sure, so one
fast clock ended the warning everywhere. The seeded test had only right clocks. *The lesser wins* would let one stopped clock bring an ended warning back. Counted time is a true lower bound, so only that is now merged.

## What is left

- On 1,000 real processes the last node took 2.2 to 3.5 s, where 40,000 simulated ones take 0.4. There the permit is still spreading, and [it waited for heartbeats](bugs/a-bulletins-time-on-links.md). That run has not been repeated since.
- A sender that has lost its whole folder, has a clock behind its last bulletin's, and sends before any friend has given those back, numbers the new one too low.
  It is then out of order, and is dropped if 32 topics are above it.
- The simulator's stations do not save bulletins. Saving is tested in the package, and on real processes.

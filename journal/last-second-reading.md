# The last second reading

A model that wrote none of them read the changes to code, tests and judges from d574af7 to 9ec07b1, and the judge of [the last record](last-record.md).

## Faults

Each has a test that failed before its fix.

| Fault | Cause | Now |
|---|---|---|
| A node showed a bulletin, crashed, and had none until a friend was in reach. | Reads did not wait for the save. | They do, also for a withdrawal. A disk that hangs holds a change up for 2 s, and one that fails does not. Spreading never waits. |
| A plain alert's CSV called delivered names "not reached". | That column had come to go by a field that only roll calls have. | It also goes by the state. |
| Of two far senders who asked for one node's record within 100 ms, one was dropped. | [A race](races.md) was known by its payload and destination, and those questions have the same bytes. | The sender counts too. |
| A restored node answered 403 to a bulletin that it had the right to send. The last record found this. | Its permit comes back from friends. | It answers 503, in place of 403 or 404, until it has caught up. |

For the last, the permit could have gone into the backup, but a backup may be older than the right. The first fix asked whether the file of bulletins was missing. That failed after a second start, since a lone node writes the file to try its disk.
The second asked whether it had no permit. Another model showed that to fail once some other sender's had come back. The rule now goes by the restore, which the log remembers.

## Changed checks

| Check | As strict? |
|---|---|
| An urgent alert is no slower | Yes. A planted delay of 7 ms fails two of its three seeds, and the old looks every 10 ms would have passed those times. Both pass 4 ms. |
| The simulator's patience starts again whenever a message settles | Yes. With a patience of 15 s, a run whose last letter crawled ended at 16.75 s. |
| Seed 830004 left the known issues | **No.** It had to pass wholly, and its new test asked only for no wrong answer. It must pass wholly again. |
| Seed 830012's issue is renamed; a CSV's header; the outage tests share their set-up | Yes. Seeds, draws and the other assertions are the same. |
| The usual answer may have 14 bytes, and not 12 | It is as tight. The two bytes [name the asker's boot](dates.md#naming-the-boot). |
| The record excuses a low age across 891f273 | It is narrower than before. |
| It excuses an early failure at a full inbox | **No.** Three planted histories passed: a failure 0.2 s after the offer, if a notice had waited minutes earlier; one 270 s after the inbox had emptied; and a notice lost to an inbox that was full for 0.3 s. All three fail now. |
| It excuses `unknown` after a restore, and two trips by courier | **No,** by reading. The first covered a letter that had been read, and the second a sender that was back. Both were narrowed. |
| It lets a long poll wait out a start | Nearly. Any 503 within 10 s of any fault restarts the poll's 2 s. The two records that needed this also hold when only a start's 503 does. |
| It lets a restored sender of bulletins answer 503 | Yes, by reading. That ends once the node takes mail, and a 403 still fails. |

## Gains that come from the lab

No client or generator of the lab changed, and no judge but for that patience. The lab's summary now gives the slowest resume without mail that had under 30 s left, so compare releases by the report's `resume_max_s` or `resume_max_timely_s`, which are unchanged.
Two gains of [a mass restart](mass-restart.md) still depend on the lab.

- **Long polls wait for a start.** The load that this removes came from the lab's readers, which ask again after 50 ms although `Retry-After` says 1 s. Clients that obey it would gain less, which was not measured.
  No program that follows the docs of 891f273 is broken: within its `wait` it gets either an ordinary answer or the same 503.
- **Only the lab handed nodes their timer slack,** which spares 1.6 ms of a start. The Debian unit now does too. A node on OpenWrt, or one that is started by hand, still sets it.

## Left

- Reading a roll call that has asked 40,000 names again builds a map of 2.3 MB for that call, outside the API's limit on memory.
- An inbox doubts a piece whose clock reading is too high by over a second and a quarter of the boot's age. By arithmetic, a sender on 891f273 whose way takes several seconds can so need one more round trip just after its destination's start.

## Suspected, and sound

- A sender, of either release, might keep a doubted reading for good. Both replace it with the next.
- The porter's own removal of a friend might withdraw a later invitation. Each read takes up the count first.
- 891f273 might refuse the long forms that name a boot. Its own parser reads both, with the right clock.

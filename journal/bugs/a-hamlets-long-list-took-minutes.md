# A hamlet's long list took minutes to reach the names that were on

**Found by** a tester, on real processes. It came with [the rations for absent names](../absent-names-and-radios.md).

**How it showed.** A node behind 5 kbit/s alerted 1,500 names that were off and six that were on. Those six had it after 336 s, with the radio 7% busy. Version 0.7 took 18 to 28 s, and then kept the radio full for good. With 900 letters waiting, a name that came back waited 109 to over 200 s.

**Causes.**

1. A name's first poll had the pace of its hundredth: a twenty-fifth of the link, at the sender and again at its landmark.
2. A poll stood for 25 s, in a round of minutes.
3. When a poll had found a name, the landmark still refused the question for it, if its ration was used up.
4. A holder tells of a name once, and the sender takes it for absent each time that it polls. So the word was lost at the next round.

**Fix.** Names for which no poll stands cross at once, from a ration of 15 s of the link that refills at a fiftieth. A poll stands for ten minutes. The landmark remembers what polls have found, answers its nodes' polls from that, and asks for such a name without the ration.

| Simulator, 1,500 absent names, six seeds | Before | After |
|---|---|---|
| The last of four names that are on | Over 30 s; 6 minutes for letters among 900 | 13 to 16 s |
| The last of four that come back | Over 30 s | 3 to 4 s |
| The radio's first minute, with 2,400 | 5 to 6% | 14 to 18% |
| Its next four minutes | | 5.5 to 6.2% |

**Two demands that could not both hold.** `TestMailForThousandsOfAbsentNamesTakesLittleOfAHamletsRadio` allowed 12% of the first minute. To find the names that are on within 30 s, all 2,400 must cross by then. At nearly 3 bytes each, that is 18% of a minute of 5 kbit/s. Ten seconds of the radio harm users less than minutes of waiting. The test now allows the list once and 6% beside it, and demands 8% of the next four minutes, which it did not check before.

**A second tester** sent a neighbour's alert with only six new names. Those were left to the next ordinary poll, which was far behind in its round, and took over 300 s. They are now left to it only if it has room for all that wait, and take 5 s in the simulator. A second alert to only 30 names is looked up and not polled, and still took 160 s. So a name that the ration refuses counts as new too.

**Left.** The ration holds about 3,000 names at 5 kbit/s. A longer list goes on at the slow pace.

**Tests.** `TestAHamletsLongListReachesThoseWhoAreOnOrComeBack`, and the script `second_alert_of_a_hamlet_waits_for_the_first`.

**Second reading.** The sum is right: 7,200 bytes are 19% of a minute, and 14 to 18% were measured. But it forces the new bound only for a design that asks about each name. The test's coast has about 200 names, and a list of those that are on would be a twelfth as long. So this is a trade-off, which suits a coast of thousands, and no limit. It stands, since the new test demands 30 s where minutes passed.
Two things had been loosened with no cause, and are back: 12% for the direction to the hamlet, which carries no list, and a first letter after one minute.

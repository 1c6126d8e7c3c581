# Mail was late after a switch to a far spare address

**Found by** a tester (a model): `failover_to_a_far_spare_is_late`. A fibre is cut, and the spare has a round trip of 2.4 s and an MTU of 576. A letter of 1,500 bytes took 43 to 46 s. All figures are from real processes.

| Cause | Fix |
|---|---|
| The session's 5 s of patience ran out before the spare's first echo. A new one cost three round trips. | Patience counts from a trial's first sounding, and from each that is heard. A move calls off a dial. |
| Timers still went by the fibre. | A link that moves takes the echo's round trip. |
| Spares were sounded only once the link was given up, after 3 s. | Wires are sounded after 0.4 s of silence. |
| The letter's question was lost in the cut. Its queue excused the silence by the wait for a copy, in steps of up to 10 s, and the last step outlasted that wait. | Such a step is at most 2 s, or one timeout. |
| At a start, late echoes moved a link that had meanwhile come up to its slow spare, for 30 s. | Echoes move only a link that is still bad. |

With the first two the letter took 24 to 34 s, and with all 14 to 23 s (four runs each). With a round trip of 4 s, one run had it there after 28 s and readable after 32: the link takes two round trips, two copies and the question four, and the letter and its copy one and a half.

**Wrong guesses.** The 10 s looked like a turn after a heal, and then like a lost route. The route had stayed.

**A start with a dead first address is not slow.** The link was up 5 s after its first answer. The script then waits half a minute for `settled`, on that round trip.

**Found on the way.** After a move to a radio of 1,200 bit/s, a text took 29 s in place of 22 in three of four runs. One ping had met a queue, and the link took that for a key-up of a second. A lone parcel that is far quicker now corrects it.

**Cost.** A silence of 0.4 s opens a connection to a spare WebSocket.

**Tests:** `TestALinkKeepsItsSessionAsItMovesToAFarSpare`, `TestALostQuestionIsSoonRepeatedAfterAWaitForACopy`, `TestAPingThatMetAQueueDoesNotPassForASlowKeyUp`.

# KB38: answers to look-ups filled a thin bridge

**Found** by the survey, seeds 61002 at 300 nodes and 77002 at 100. All figures are from the simulator. Asking first made it worse, since a question and its answer wait in the same queue.

| Cause | Fix | Test, which failed before |
|---|---|---|
| A landmark that is back from a cut seeks each name again every few seconds, at other landmarks, and all answer. In 61002, 291 answers took 49 kB of a bridge of 14 kbit/s, and waited up to 56 s. | A relay holds one answer for each seeker and record. Only such answers go to a landmark's ID, so it needs no flag. They now take 22 kB. | `TestARelayHoldsOneAnswerToASeekWhateverItsAnchors` |
| A sender asked the name itself whenever it held its field, also across a thin bridge. In 77002 about 400 records crossed that way, most of them for ten names. | The first question goes to the nearest landmark if the name's way is thinner or fuller. A friend is still asked itself, or search seed 691 is late. | `TestATownLooksUpNamesBeyondAThinBridgeAtItsOwnLandmark` |

**Cost.** No change of protocol. If that landmark lacks the record, the sender waits for its seek or for the second question.

**Left.** Registrations were not changed. [late-on-thin-cuts.md](../late-on-thin-cuts.md) has what the survey shows now.

# A blackout failed a new holder's mail, and a jump gave her the last holder's

- **Found by** testers (models): `blackout_fails_an_old_senders_mail_for_a_new_holder`. The wrong holder was known by reading.
- **Cause.** After a restart that no friend timed, the destination trusted none of a handover's age, and after 7 days by the same clock all of it. Exceptions had grown around both.
- **Fix.** One rule: a letter is the present holder's if its age, with the most that this can be wrong by, is within the time that the node has *run* since the handover. No time of day is in that. A new record notes the runs. See package `handover`.
- **The model** is `TestALetterIsMisjudgedOnlyWithinTheLimit`. It pairs about a thousand pasts of a sender with as many of a destination, and calls the rule itself.
- **Tests.** That, the script, and `TestTimeSpentRunningVouchesForAHandoverThroughABlackoutOfAll`.
- **Cost.** Up to 30 small records in each boot, for 14 days of running after a handover. A stop loses up to a third of a run. The 7 days of doubt now count only while the node is on.

| Option, only reasoned | Why not |
|---|---|
| No clocks: a letter shows what its sender had heard of the name | A first letter has heard nothing, and nor has one that was written in the outage. All such mail would fail for good, with right clocks. |
| Give a doubtful letter to the owner | `delivered` would then hide that she lacks it. `expired` makes its sender write again. |
| Write 9ca07a8's handovers again at the upgrade | An old image would write them over a later removal. |

## The limit

`TestLimitUnmeasuredTimeTwoPastsOfALetterForANameLookAlike` has four pairs of histories in which the destination sees the same bytes and clocks. In the first of each, a refusal fails her mail before its deadline. In the second, taking it gives her another's.

| Hers | The last holder's | Chosen |
|---|---|---|
| Right clocks | The sender's date was 2 hours ahead, and then lost 2 hours while off | Taken |
| A sender with no date was off for an hour | It was off for 9 days | Taken |
| A sender on 9ca07a8 ran for an hour | It was also off for 2, and its clock stood still | Taken |
| A letter of 9ca07a8 is older than the destination's runs, after a blackout there | The destination's clock jumped | Refused |

A handover of 9ca07a8 has only its age at the upgrade, so a clock that was wrong before then is believed, as it was by that release.

## A storm's lead

In a tester's storm, seed 7104, 29 letters for a guest expired early. The three that were looked at were written 8 to 12 s before her name passed on, at a node whose date was 2 hours ahead. Its disk then failed, and it restarted.
So they were the last holder's, and the dates disagreed with the ages. A friend's timing leaves about 6 s of doubt there, and the tester saw ages 4 s too low. The refusal is the rule at work. The record does not show whether a friend had timed that restart.

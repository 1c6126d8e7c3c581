# A second reading of the roll call and the notes

A model that wrote none of them read the changes to code, tests and judges since 9332d905. Figures are from the simulator. The authors made the fixes, and the same cases then held.

## Faults

| Fault | Cause | Now |
|---|---|---|
| A stream of keyed letters to a role never passed a member that was off. None of 120 arrived at one a second on links of 300 ms, where letters with no key took 5 s. | Each began a [roll call](roles.md#an-image-of-the-sender), and no letter moves during one. | One call in a run. The first letter takes 4 to 7 s. |
| A sender on an image gave a key's letter to a second member, with the first in reach, in 2 of 2 seeds. | The call was left out once all friends had answered. The one that knew was newer than the image. | The friends no longer count. |
| A half-open home held new mail for a letter that was cancelled. | After a restart, only four letters to a name had [notes](waiting-letters.md) again, and the others' ends had none. | A start reads the earlier notes. |
| It did so too for a delivered letter, once the destination had new keys. | Only the destination's last showed that end. | Every early end has a note. |

The model of floods could show neither of the last two: its sender knows whether a noted letter has ended, and the code knows only what the notes say.

These held: an image from before a role got its second member, and a half-open destination that restarts while it holds a sender back (7 s at most).

Three costs were only read, and stay. A person who is added while her node is half open now counts as her name's next holder. So her own older mail expires, if she was there before and only absent friends have her row.
A network that has halved for good says `cut_off` until a node has run for 30 days with no restart. A node with over four friends that its log lacks logs a new one only 10 minutes after its start. A restore in that time needs that friend's card. It loses no mail, as the catch-up does not read those rows.

## Changed checks

| Check | As strict? |
|---|---|
| The checker is told of letters to a role | Yes, and narrower than the search's allowance that it replaces. |
| A role's letter may stay pending if it was passed | **No.** Any other letter of its sender was enough. One must now have reached a member or failed. It is still wider than the known issue. |
| The two small models share one search; the model of floods has notes | Yes. A full table fails the test, and a stuck letter is excused only behind a noted one. |
| Two tests wait for the mail to open, and for a friend's word on bulletins | Yes. They wait for a state, and any other refusal fails. |
| The namesakes' scripts draw keys with different stamps | Yes. Equal stamps are an expected failure. |
| Scripts KA3 and KL53 | Yes. Each allows the new answer, and asks for more: nothing in the owner's inbox, and all mail back at the end. |
| A carried letter that was outrun has its third friend off | Yes. That friend would now have a note, and the assertions are the same. |
| A test holds a letter's age to the time that has passed, and not to 3 s | Yes. The bound is what the test has measured. |
| A replaced bulletin may come late, by a sentence in the manual | **No.** That is a wrong order, and is now a known issue with a test. |
| A phone's test offers its mail before the node starts | Yes. The mail still waits for the catch-up, and must ring after it. |
| Survey seed 1390105 may have refusals | **No.** It had to pass wholly, though only by luck, as [its cause](bugs/ka37-refusals-and-old-seeds-traced.md) was never fixed. Its three dice were allowed six. They may now have the three that they had before the notes. |
| The storm's record counts breaches under stated limits | **No,** by reading. One rule excused a role's early failure after that was fixed, and was removed. The rules go by the faults and read no disk, so each count is only what may have happened. |

Five new or changed tests of commands, which use real time and random keys, passed 12 runs of 12 on a loaded machine.

## Limits

| Claim | Verdict |
|---|---|
| An image sends a role's letter to a second member | Not refuted, if that member and the friends that know are out of reach. The wider form fell: see above. |
| New mail passes a letter that only absent friends know of | Not refuted, if the friends in reach were off. The rest is a known issue. |
| An age stays too low after two lost disks (seed 40323) | **Refuted,** by reading. A whole term that ran last would list the half-open era, or record that it did without the friend that holds it. This one had caught up with nothing lost, so it came first. It is a bug. |

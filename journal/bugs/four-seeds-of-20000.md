# Four of 20,000 new seeds give a loss or a wrong answer

They ran at ca7ae7b, in the simulator. This is what was known at first. The last three have [since been traced](three-seeds-of-repeated-losses.md), and [so has the first](../recovered-mail.md).

| Seed | What happens | At 891f273 | What is known |
|---|---|---|---|
| 660017654 | A reader with no cursor gets letter 2, and then 1 and 2, with no mark. | Passes, with a letter counted as erased | The node lost its disk, gave up the friend with letter 1, and its other friend was damaged. It opened without that letter, and 3 ms later began a second catch-up, as the friend had returned. The reader had read letter 2 in between, but not acknowledged it, and the mark goes by acknowledgements. Two cures are only reasoned: mark whenever a later entry was ever listed, or let the first catch-up ask a given-up friend whose link is up. The second would also spare the audit some of its pauses. |
| 660003300 | A reader with no cursor gets a letter twice. | Passes with the same dice | In the shrunk form the node and both its friends lose their disks twice, which the assumptions exclude. Every copy of the acknowledgement goes. Why the judge does not count it apart was not traced. |
| 660007767 | `delivered` becomes forgotten. | Fails | The sender loses its disk twice. One friend was cut off, and the other is put back to before the first loss. That copy should still have the outcome, so this may be a real loss. |
| 660005619 | A letter with `copies: 1` never gets an outcome. | Fails | It is accepted 2 s before its sender finds that it is behind, and that disk is damaged during the catch-up. It was not shrunk. |

# Mail kept to a way that had become slower (KA58)

- **Found by** [a change of timing](../rides.md). In the simulator it shows in 8 seeds of 8 if only the sender's own link slows.
- **Cause.** The longer cable took a small field below the floor, but nothing withdrew it. The friend at the rim followed it still, and not the quicker way to an anchor.
- **Fix.** A packet that comes up such a cable has that one field withdrawn, with its acknowledgement. The earlier cure withdrew all of them, used or not.
- **Test.** `TestTrafficLeavesAPathThatHasSlowedAtAFieldsRim`.
- **Cost.** Measured together with [KJ18](kj18-a-long-tether-lost-its-mail.md): the same 4 of 1,000 seeds of the search from 5200000 are late before and after.
  Of 24 seeds of the survey from 5200, at 120 nodes, 3 failed before and 2 after.

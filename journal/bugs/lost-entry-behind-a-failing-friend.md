# An entry that was lost behind a failing friend was given up at once

- **Steps.** The only friend cannot write, and an entry is listed on its sender's receipt. Damage to an earlier record makes the catch-up ignore it. It was then `unknown`, and gone for readers that had not had it.
- **Cause.** It cannot be taken again while no friend can store the term, as nobody would note that. But that is a reason to wait, and not to give up.
- **Fix.** The destination says nothing of it until a friend can write, and then takes it again. At its deadline or a cancel it is `unknown`, as before.
- **Cost.** That sender's later letters wait behind it. The status names the friend and the remedy. 3,000 seeds aimed at disks showed no new lateness (simulator).
- **Test.** `TestDamageToAnotherRecordTakesNoEntryBehindAnUnwritableFriend`.

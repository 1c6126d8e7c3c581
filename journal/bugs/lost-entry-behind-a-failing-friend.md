# An entry that was lost behind a failing friend was given up at once

- **Steps.** The only friend cannot write, and an entry is listed on its sender's receipt. Damage to an earlier record makes the catch-up ignore it. It was then `unknown`, and gone for readers that had not had it.
- **Cause.** It cannot be taken again while no friend can store the term, as nobody would note that. But that is a reason to wait, and not to give up.
- **Fix.** The destination says nothing of it until a friend can write, and then takes it again. At its deadline or a cancel it is `unknown`, as before.
- **Cost.** That sender's later letters wait behind it. The status names the friend and the remedy. 3,000 seeds aimed at disks showed no new lateness (simulator).
- **Test.** `TestDamageToAnotherRecordTakesNoEntryBehindAnUnwritableFriend`.

## It was still lost past its deadline

Taking it again needs the sender's body, which goes at the deadline. But the entry was whole on the node's own disk, so it should never have been ignored.

- **Cause.** A catch-up with no doubt ignores verdicts past a hole, as nobody can have seen them. That is false of one that a receipt made safe. Only the header of a *later* batch said so, and a quiet node writes none.
- **Rule.** A receipt makes a batch safe only once the log has synced a note of that. A note past a hole is a doubt, and a catch-up in doubt keeps all. The note lies in the entry's own batch, unless the receipt comes later.
- **A first try** had no place in the note. A catch-up with no hole, behind a friend that still failed, then ignored an entry that had been listed for under a second.

The other options were only reasoned.

| Option | Why it lost |
|---|---|
| Go by the state's record of what was safe | That is written a second later, so a power cut still loses the entry. |
| A blind catch-up doubts any entry past a hole | It would list one that has no receipt, in a term that friends have only in memory. After a second loss that could be called `expired`. |
| Bring the entry back when its sender shows the receipt | The sender may be off or have only a blank one, and a trim drops the entry meanwhile. |

- **Cost.** Such a catch-up begins a new era. On 1,500 seeds from 940000000, aimed at disks, `unknown` went from 1,341 to 1,397 of about 100,900 (simulator, that first try with three other fixes).
  Seed 940000182 alone adds 66, as its [catch-up now ends](catch-up-waits-for-a-forgotten-write.md).
- **Not covered.** If the receipt came later and the whole disk is lost, the note is lost too. A friend that had the entry past a hole before it failed then gives no doubt, and the letter is taken again or is `unknown`. No run has shown that.
- **Test.** `TestDamageToAnotherRecordTakesNoListedEntryThatIsPastItsDeadline`. The model has `without/witness-is-noted`, and for the wait `without/again-when-stored` and `without/wait-to-take-again`.

## The wait stopped that sender's mail (F73)

- **Found by** a tester: `lost_entry_stops_its_senders_mail_behind_a_read_only_friend`. Urgent mail waited too.
- **Fix.** The sender notes what friends cannot. The destination gives it a renewed receipt, which is good in this term only, and takes the letter again once that is shown. After a further loss the letter is `unknown`.
- **Once only.** If the sender took a second renewal, a request that was held up would get one after that loss, and the letter would be read twice (`without/renew-once`).
- **The sender's note can be lost too.** So an orphan is never taken again under an old receipt. The same hole was there for the note of a new era.
- **Not chosen** (reasoned). A new era for each catch-up behind friends that cannot write. It is less code, but makes carried mail and mail under way `unknown`.
- **Cost.** A round trip and a note. A sender on 9ca07a8 ignores the renewal, and waits as before.
- **Tests.** `TestALostEntryIsTakenAgainBehindAnUnwritableFriend`, `TestAnEntryThatIsLostTwiceBehindAnUnwritableFriendIsNotReadTwice`.
- **A test that pinned the wait.** `TestALetterIsNotTakenAgainInTwoTermsOfWhichOneIsForgotten` wanted `delivered` after two losses, as the letter had waited between them. It now demands the letter within 30 s of the first loss, and so `unknown` after the second. Each reader must still get it once.

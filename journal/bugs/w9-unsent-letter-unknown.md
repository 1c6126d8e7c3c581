# W9: a failed letter that never left ended `unknown`

- **Found by** the tester `t-fix-states`: `unsent_cancelled_letter_ends_unknown.py`. The letter's refusal waited for a dead friend, and its destination then lost its disk and gave that friend up.
- **Cause.** The destination answered `unknown` for any refusal of an earlier era, since a lost branch may have taken the letter. That holds only for a letter that left in that era.
- **Fix.** A request says which it is: a letter that left names the era in which it did, and one that never left names the present one. So the destination answers "another era" to the first,
  and lets the refusal stand for the second. That is as strong as the fresh refusal that it would write if it had none. The model's runs that ask first have the rule.
- **The same mistake elsewhere.** New keys cannot check a refusal of the old ones. If a later letter had passed it, a letter that never left stayed `unconfirmed` for good. It is now `expired`.
- **Tests.** `TestALetterThatNeverLeftExpiresThoughItsRefusalIsOfAnEarlierEra`, `TestALetterThatNeverLeftExpiresThoughOldKeysRefusedIt`. `TestALetterThatLeftIsUnknownIfItsRefusalIsOfAnEarlierEra` guards the other side.
- **Cost.** None. A destination on 843aa44 still says `unknown`: `TestALetterThatNeverLeftIsNotUnknown` is the expected failure.
- **Not taken.** The sender could take any `unknown` of a letter that never left for `expired`. But the destination also says that of a key whose earlier try one branch took.

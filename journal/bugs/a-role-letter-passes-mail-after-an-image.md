# After an image, a letter to a role makes older mail fail early

- **Found by** the search's `roles`: seeds 8304906, 8305566, 8308062 and 3500000550.
- **Shows as** a letter to a member's own name that fails as `unconfirmed` 150 s into a deadline of an hour.
- **Cause.** The sender starts on an image while the friend with its later copies is off. When the lost branch returns, its letters to a name are cancelled if the node's own branch has any for that name. A role's letter that had only stood in the member's queue counted too.
- **Fix.** Letters to a role do not count there, as they have no order with mail to a member's own name. 8304906 passes.
- **Test.** `TestALetterToARoleOnAnImageFailsNoMailToAMemberThatItNeverReached`. **Cost:** none.
- **Left open.** In the other three seeds the early failure stays. In 3500000550, which I traced, the role's letter arrives at that member under a higher number, so the member will never take the older one. That would need a new number, and so would all mail behind it, some of which may be on its way. I only reasoned about that: it risks a wrong order to save a failure that is true, and that "An old image" allows for other mail. The checker is unchanged.
- **Tried later.** Letting such a letter wait like an outrun one removed the early failure in 3500000550, 8305566 and 8308062. But it still never arrived, and its sender heard so only at the deadline, up to an hour later. That was not kept. Renumbering it as the branches merge would keep the order, but a letter with no key has its number for an id, so it cannot get a new one.

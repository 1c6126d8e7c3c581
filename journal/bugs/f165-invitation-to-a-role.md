# An invitation to a role stayed sending for a week

**Found by** a tester, with `invitation_to_a_role_is_never_sent_and_never_fails` (F165).

**Cause.** Nothing looked for a role, and the porter repeated the refused offer.

**Fix.** The yes is refused. If the node hears of the role later, the invitation is `undelivered` and no longer offered.

**Test.** `TestARoleGetsNoInvitation`.

**Cost.** None.

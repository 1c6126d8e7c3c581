# A second restore revived a replaced token

- **Found by** a tester: `second_restore_revives_a_replaced_token`.
- **How it showed.** After a restore, the node wrote a new `api.token`. The owner replaced that, and the next restore made it work again.
- **Cause.** The register was told only of the token with which the process had started. So it never saw the new one leave.
- **Fix.** It is told as soon as the new one is saved. If that save fails it is not, or the old one would seem to be given again at the next start.
- **Test.** `TestATokenThatTheNodeWroteStaysReplacedToo`. **Cost.** None.

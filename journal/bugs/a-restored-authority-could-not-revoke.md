# A restored authority could not revoke, and the status blamed the firewall (F81)

- **Found by** testers: restored_authority_cannot_revoke, status_blames_the_firewall_for_a_refused_certificate.
- **How it showed.** `revoke` and `announce` succeeded, and the thief went on reading. A new node with a refused certificate was told to check its firewall.
- **Cause.** The authority had forgotten a generation, so its new notice ranked below the one that nodes held. `announce` took that for an old notice. Friends told new keys only of a tie.
- **Fix.** `announce` fails unless the latest notice of its text about each name is in force. Friends tell any overruled keys that show a genuine notice and dial. Both errors give `network revoke NAME --generation N`, which brings the authority up to date in one step.
- **Test.** `TestAnAuthorityThatHasForgottenKeysIsToldHowToOverruleThem`.
- **Cost.** Announcing a notice that really is old now exits 1, as its bytes are the same. A thief with a name's later keys learns that they are revoked.
- **Not taken.** A higher generation at each repeat of `revoke`: 63 repeats would use up the name.
- **Left.** A node that has not heard of the forgotten keys yet takes the revocation, and loses it when it does hear. Telling that from a revocation which came before the keys needs notices that name their predecessors, which earlier releases could not pass on. `TestARestoredAuthoritysRevocationOutlastsTheKeysThatItForgot` is expected to fail.

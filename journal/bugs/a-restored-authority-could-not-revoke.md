# A restored authority could not revoke, and the status blamed the firewall (F81)

- **Found by** testers: restored_authority_cannot_revoke, status_blames_the_firewall_for_a_refused_certificate.
- **How it showed.** `revoke` and `announce` succeeded, and the thief went on reading. A new node with a refused certificate was told to check its firewall.
- **Cause.** The authority had forgotten a generation, so its new notice ranked below the one that nodes held. `announce` took that for an old notice. Friends told new keys only of a tie.
- **Fix.** `announce` fails unless the latest notice of its text about each name is in force. Friends tell any overruled keys that show a genuine notice and dial. Both errors give `network revoke NAME --generation N`, which brings the authority up to date in one step.
- **Test.** `TestAnAuthorityThatHasForgottenKeysIsToldHowToOverruleThem`.
- **Cost.** Announcing a notice that really is old now exits 1, as its bytes are the same. A thief with a name's later keys learns that they are revoked.
- **Not taken.** A higher generation at each repeat of `revoke`: 63 repeats would use up the name.

## A node that had not heard of the forgotten keys

It took the revocation, and lost it when it did hear. The same bytes could have come before those keys.

- **Fix.** Each notice has a date, signed apart. If a name's highest notice is not its latest, no keys have the name. Each `revoke` dates anew, since a backup often ends with a revocation, whose repeat was the very same notice. A forgetful `--replace` thus shuts the thief out too.
- **Earlier releases.** The date follows the line or the packet, where 9ca07a8 skips it. Gossip sends each dated notice twice, once in each form.
- **A slip.** With its date, a dial's notice was too long for a radio's frames of 200 bytes, and `TestARadioIsHeardThoughNothingIsSentOnIt` failed. It now goes without one there.
- **The clock.** A date is above all that the authority remembers for the name, so the clock matters only after a restore. If it is then behind a forgotten date, a new key would never count, so the remedy names that date with `--after`.
- **Tests.** `TestARestoredAuthoritysRevocationOutlastsTheKeysThatItForgot`, `TestARepeatedRevocationShutsOutForgottenKeysOnceItsNodeIsLinked`, `TestAnAuthorityOverrulesWhatItIssuedWithAClockThatWasAhead`, `TestOnlyKeysOfTheHighestAndLatestNoticeHaveTheNameInAnyOrder`.
- **Cost.** A notice, and a replaced name's certificate and card, are 146 characters longer. Digests differ between a node that has dates and one of 9ca07a8, so they exchange those buckets each time that their link comes up.
- **Not taken.** Naming predecessors needs no clock, but a node would have to keep and fetch a name's whole history. Dates disguised as notices of made-up names would cross 9ca07a8, but use up its 8,192 names.
- **The limit.** A node has a dated revocation, and hears of higher keys with no date. In one past 9ca07a8 issued them, and the authority forgot them. In the other they replace the revoked keys, and their machine runs 9ca07a8, which dropped the date. The node gets the same bytes, and must refuse the first and take the second. It takes them, as the second is plain use. A thief can drop the date too, which works until a node that has it is heard. A restored authority whose clock is behind the forgotten keys issues just what it would have issued before them.

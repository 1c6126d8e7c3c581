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

## A clock that was behind the forgotten keys

- **Found by** a second reader, who refuted the last sentence of that limit.
- **Cause.** Only the clock said whether keys came after a revocation.
- **Fix.** A date also lists those of the name's last eight revocations, and the oldest stands for all before it. No keys count if the highest notice lacks a revocation that another notice is or names. So a node still keeps three notices for a name. Two dates of one revocation are now two notices, and a clock that is behind adds a random step.
- **Tests.** `TestARestoredAuthorityRevokesForgottenKeysWhateverTheirDate`, `TestARevocationShutsOutForgottenKeysThatAreDatedAfterIt`, `TestKeysOutlastOnlyTheRevocationsThatTheirAuthorityKnew`, `TestATieAfterAForgottenRevocationNeedsTheWholeRemedy`.
- **Cost.** An authority that has forgotten a revocation and then replaces the name issues the same bytes in the other order. Those keys are now refused too, with the remedy, even if all clocks are right. A line grows by 8 to 104 characters. Unreleased builds that had dates take the longer ones for damaged. Their own are still read.
- **Not taken.** Letting any unnamed notice overrule would end "replace it once more" after a plain tie. A bit for each revoked generation misses a repeated revocation.
- **Left to the clock.** Keys that follow a remedy, over seven forgotten revocations, or a notice of 9ca07a8 name no earlier revocations. A remedy must cover those that nobody can list.
- **An attempt that failed.** Keys with no date were made to lose to any dated revocation. The open test then passed, but `TestARadioIsHeardThoughNothingIsSentOnIt` failed: with no fault at all, new keys never link where a frame has no room for a date. Nor would those on a machine of 9ca07a8.
- **Two histories, where 9ca07a8 issued both notices.** It revokes generation 0 and then gives generation 1. Or it gives generation 1, goes back to its backup, and revokes generation 0. Its signatures are deterministic, so a node gets the same two notices, and can get them in the same order. To refuse would shut out every name that was revoked and given again before the upgrade.

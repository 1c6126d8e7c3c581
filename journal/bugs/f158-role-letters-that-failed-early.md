# Letters to a role or a guest were lost or failed early (F158)

**Found by** testers. The four scripts have four causes.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `letter_to_a_second_role_is_taken_for_a_repeat` | A key's hash leaves out the destination's name at its end, and the fingerprint leaves out the role. | Such a key now adds the role's ID to the trailer. A first try under 0.7 lacks that, so the poll asks about the old fingerprint too, and a match makes the letter `unknown`. | `TestKeysThatEndInTwoRolesNamesAreNoRepeatsUnderNewKeys` |
| `late_packet_makes_a_roles_letter_expire_before_it_was_sent` | A member took a late question of an earlier poll for a letter below its new bar, and refused that for good. | The question says that it stands for no letter. | `TestALatePeekBelowABarRefusesNoLetter`, and the script |
| `upgrade_old_member_fails_all_keyed_mail_to_a_role` | One member that could not rule out a first try from older keys made the letter `unknown`. | The letter is tied to that member, which knows a repeat by its content. | The script, both cases |
| `replaced_shelter_fails_its_guests_waiting_mail` | A node with new keys has no people, and refused their mail at once. | For its first 24 hours, a name that nobody has had is dormant, as at a half-open node. | `TestMailForTheGuestsOfANodeWithNewKeysWaitsADayForThem` |

The second script lost only the sender's disk, which no longer needs a poll. It now loses those of its friends too, and still fails on bf5794b4 in both cases.

**Not chosen** (reasoned). To write the late refusal as a bar would let a real letter that a bar has stopped be delivered after it was called expired. To hash the whole key would deliver a repeat twice across the upgrade.

**Cost.** During those 24 hours a mistyped person's letter waits, and each letter for a person asks for room first.

**Left.** The late question does its harm if either end runs 0.7. With two members that cannot rule out a first try, or a former one, the letter is still `unknown`.

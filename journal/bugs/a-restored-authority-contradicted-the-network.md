# A restored authority contradicted the network (F157)

- **Found by** two testers. It made a role with a node's name, forgot a role's member, could not take the health right away, could not give the right to warn back, gave one set to two volunteers, and gave rights to stolen keys, which ended the office's warning.
- **Cause:** `announce` compared only serials, and `allow --none` issued nothing for a right that the folder lacked.
- **Fix:** `announce` compares each new decree and permit with the node's notices and permits, its friends and the directory, and stores nothing if one contradicts them. `--none` always issues.
- **Test:** `restored_authority_sends_a_role_letter_twice`, `restored_authority_cannot_take_the_health_right_away`, `restored_authority_gives_the_right_to_stolen_keys`, `restored_authority_cannot_give_the_right_to_warn_back`, `restored_authority_gives_a_set_of_names_twice`.
- **Cost:** announcing a new role waits up to 2 s for the directory. A node that is off and is no friend cannot be found so.

A second tester found that this refused the right of an office whose new keys the node had yet to hear of: a permit does not say whether its keys are older or newer. So `allow` prints the notice of the present keys with it (`announce_refuses_the_right_of_a_replaced_office`). Since `--none` now has a decree, version 0.6 cannot announce it. That stays: it fails loudly, and a right that cannot be taken away is worse.

# An older letter stops though nothing has passed it (open)

- **Found by** a tester who refuted a part of the limit "Passed while half open". The newer letter had only gone to a courier, and expired.
- **Cause:** the passing is noted as a letter leaves, and nothing asks later whether the destination took it. Its answer would tell the two histories apart.
- **Not tried yet.** The limit now says "may have arrived", and the rest is a known issue. The tester also holds that the limit's 10 s are a choice, since a wait of nearly 30 s is right in both histories.
- **Test:** `older_letter_is_given_up_though_nothing_has_passed_it`, expected to fail.

# A successor gave a withdrawn volunteer's name again (F156)

- **Found by** a tester. The new machine's mail never flowed.
- **Cause:** `delegate` checked only the sets in office and the imported names, though a stolen key may have given any.
- **Fix:** it refuses a set that covers an earlier one. A first fix refused any overlap, and so the manual's own `cape-b-*` after `cape-*`. A narrower set can still have a name that her key gave and no list has. Beside that, the import now finds a name with no certificate in a quoted list or a table.
- **Test:** `successor_gives_a_name_whose_mail_never_flows`, `import_takes_a_quoted_list_that_was_cut_short`.

# New texts displaced history that was yet to come

- **Found by** a tester: `new_texts_displace_history_that_is_yet_to_come`. 9ca07a8 holds.
- **How it showed.** After a lost disk, 20 texts from the page erased 39 of 40 earlier ones that a friend still had.
- **Cause.** With little room, a new note displaces the oldest. That is safe while the page's own file has them too, but these had not been fetched.
- **Fix.** No note gives way while any is awaited.
- **Cost.** Meanwhile notes can pass their share, until less than 16 times a new one's size is free.
- **Test.** That script.

[Outlines were later undone](a-catch-up-fetched-all-before-it-opened.md#undone), and this fix with them. What the tester ran still holds.

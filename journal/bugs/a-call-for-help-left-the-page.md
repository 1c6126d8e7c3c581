# A call for help left the page unread (W31, W33)

- **Found by** two testers. One guest's message hid another's in the red bar, a stopped roll call left the summary, and one that was asked again on the third day rang for nobody.
- **Cause:** the bar kept one message for each node, and a roll call was open only by its first asking.
- **Fix:** the bar keeps each writer's latest message, until it is read. A roll call lasts until its last deadline, and stays in the summary while someone needs help.
- **Test:** `help.test.js`, `roll_call_asked_again_on_day_three_rings_for_nobody`.

# One failed message with a plain key held all mail to a half-open node

- **Found by** a tester of the fix of F139. Urgent mail with no key waited until the clinic was whole.
- **Cause:** a cancel of what may be a repeat must wait too, and no claim was made while one was in the queue.
- **Fix:** if it never left and a later letter could go, it ends as `unknown`, which is true: an earlier try may have arrived. One that had left is abandoned like any other.
- **Test:** `cancelled_plain_key_holds_all_mail_to_a_half_open_node`.
- **Cost:** that `unknown`. The rule is not in the model.

# A phone did not ring at a half-open node (F140)

- **Found by** a tester's record. Urgent mail was `delivered`, and the ntfy stream stayed silent.
- **Cause:** the page's place had let the letter in early, and a reader that has not passed its sender's earlier mail gets no early mail.
- **Fix:** streams and ntfy forwards only notify, so they read in any order, as the tally does. Also, a named reader from before the loss can acknowledge with no read, which had stopped `inbox --exec` for good.
- **Test:** `phone_does_not_ring_for_urgent_mail_at_a_half_open_node`, `exec_handles_no_mail_at_a_half_open_node`.
- **Cost:** a sender's older mail can ring after its newer, once the node is whole.

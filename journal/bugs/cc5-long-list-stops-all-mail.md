# An alert to a long list held up all other mail on a thin link (CC5)

**Found by** a tester, with `cc5_long_list_stops_all_mail.py`. At 64 kbit/s, starting an alert to 40,000 names kept an urgent letter out of the sender's
inbox for 95 s, and cancelling it did so for 74 s.

**Cause.** The log is copied in order. The names were one write, and so were the lapses of all the letters.

**Fix.** Both are written in steps that each wait for a copy, and that grow on a fast link. The names count for nothing until the alert's own record.
Whatever must come after the alert has the rest written at once, so the order is as it was. The alert's end stands for the lapses that are not yet written.

**Tests.** `alert_step_test.go`. The simulator's alerts are short, so 700 seeds were also run on a build in which every alert took steps of one record.
`withoutItsFirstNames` now waits for the alert's answer, and not for one second, before it damages the disk.

**Cost.** On a thin link the list of outcomes lags behind the alert's end, and an urgent alert's first letters wait for its whole list.
Mail to a name on a list that is being written still holds up other mail.

**Ruled out on paper.** A mark could stand in for the lapses while they are copied behind new mail. A lost disk would then leave a hole, and might undo a cancel.
Tighter packing gains only a fixed factor.

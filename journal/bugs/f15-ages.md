# F15: `age_s` left out a wait

- **Found by** the testers `letters` and `record`: `age_leaves_out_the_wait_at_the_destination.py`, `age_leaves_out_the_catch_up.py`.
- **Cause.** Datagrams that came while the node was closed were later taken as if they had just come. Time in a queue, or in a paused process, was not counted either.
- **Fix.** The wait of such a datagram is added to its ages. And since a body now always follows an answer, a request can say what the destination's own clock read as it left.
  The destination adds the difference. That errs only towards too young, by the way of the request before.
- **Tests.** `TestAnAgeCountsTheWaitForANodeToOpen`, `TestAnAgeCountsTheTimeOnTheWay`.
- **Cost.** 5 to 9 bytes in each datagram with a piece, which 843aa44 skips. Mail from 843aa44 still leaves out its time on the way.

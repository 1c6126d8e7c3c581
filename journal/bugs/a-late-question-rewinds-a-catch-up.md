# A late question had a catch-up sent twice

The search's network seed 8113 failed for lateness at f8ece09, and passed again at ec068b5. A node with a damaged disk fetches about 135 kB over 64 kbit/s with 14% loss. All figures are from the simulator.

With 38 of 40 dice that took up to 24 s, and with two it took 40. In the one that was traced, the keeper gave its link 244 kB, at twice the rate of the acknowledgements, which is how a stream goes after a rewind.

**Cause.** An owner repeats its question until the answer comes, and the keeper rewound its stream at each repeat. A link resends what it loses, so a repeat can come after the fetch that followed it.
By then a whole window was queued, and all of it went again.

**Fix.** An owner that has used the token has the answer, so the keeper ignores a repeat after that. At f8ece09 with this alone, all 40 dice pass, and the slowest takes 24 s.
`TestARepeatedQuestionIsAnsweredAgainOnlyUntilItsTokenIsUsed` pins it.

**Left.** At ec068b5, one of the 40 dice is 0.25 s late with or without the fix, after a catch-up of 24.7 s. The outcomes come 5.6 s after the node opens, which was not traced.

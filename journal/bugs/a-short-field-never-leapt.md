# A node stayed unreachable behind a long, uneven way

**Found by** the search, with links seed 760002502. Some of its dice left a letter unconfirmed for good, and later mail to that name did not leave.

**Cause.** The way had a round trip of 2.9 s, and links of which only one end knew the rate. So the node's field fell far short of its anchors, and had to leap.
A leap waited for a round of hellos whose number was a multiple of four, and needed an answer in that round. Answers came in the odd rounds only.

**Fix.** A leap comes with the first answer once that many rounds have passed since the last widening. None of 40 dice is then stuck.

**Test.** `TestAFieldThatFallsShortLeapsWhicheverRoundsAreAnswered`. **Cost.** None.

# F45: a node stays out of reach if the ends of a link disagree on its length

**Found by** the tester `mesh`, on real processes: `rate_at_one_end_hides_node`, `rates_at_one_end_hide_a_street` and `restart_after_longer_delay_hides_node`.
A farm's link was up, and it never got an anchor.

**Cause.** Each end works out a cable from its own rate and meter, so the fall from a node to its anchor can be any amount more than the fall back.
The node stopped widening its field at the distance that it saw, plus 9 nepers and half of that distance, though every hello was answered "short".

**Fix.** A node that no anchor has confirmed goes on past that limit, in leaps of half its margin (`directory/reach.go`). A leap waits for as many rounds as
an answer has taken, so that old answers on a slow way do not add up. Further anchors are then sought within 9 nepers of the margin that worked. A margin of
over 18 nepers is tried with 2 less after each calm, so it is unlearnt.

**Not done.** The ends could tell each other their lengths. That would not help beside a friend of the last release, nor while they still differ.

**Tests.** `TestEveryNodeIsFoundThoughOnlyOneEndOfItsLinkKnowsTheRate` and `TestANodeIsFoundThoughOnlyOneEndOfItsLinkKnowsOfALongerDelay` (internal/node) failed before.
`TestAMarginThatALongLeapLeftIsGivenBack` (directory) covers the unlearning.

**Cost.** No change of protocol. Such a node's field may be up to half wider than it needs. When a trial of less margin fails, it is out of reach for a round or two of hellos, once in some hours.

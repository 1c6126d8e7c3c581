# Packets circled until the hop limit

- **Found by** the survey at 60 nodes, in 4 of 800 new seeds: 760100157, 760100393, 760100616 and 760100732. No mail was lost.
- **Causes.** A packet that goes round a relay forgets its fallbacks at each hop, so two landmarks with forwarding addresses for each other passed it to and fro.
  And a packet that ignores prices still chose its anchor by them, so two friends each followed the anchor that lay beyond the other.
- **Fix.** Each fallback costs the search a step. The anchor is chosen without prices too.
- **Tests.** `TestASearchEndsInACircleOfForwardingAddresses`, and seed 760100616.

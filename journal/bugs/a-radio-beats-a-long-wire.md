# A spare radio beats a long wire

**Seen** on real processes. Two friends had UDP of 100 Mbit/s and 150 ms, and a spare radio of 9,600 bit/s. They stayed on the radio for good, though the manual says that it is used last.

**Cause.** The first dial to be answered wins, and later races went by the round trip alone. A few bytes cross a radio quickly.

**Fix.** A radio has a handicap of 4 s in a race, as a stream has one of 0.1 s. So a link leaves it for any sound wire whose round trip is under 2 s longer.
A link may still begin on the radio, or fall back to it, until the next race. Those are 20 s apart.

**Test.** `TestARadioIsUsedOnlyWhileTheWireIsCut` has wires of 5 to 400 ms, in virtual time. Before, 48 of its 96 spells were on the wrong way.

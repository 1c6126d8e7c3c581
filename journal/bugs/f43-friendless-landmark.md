# F43: a landmark with no friend panics

**Found by** the tester `mesh`, with `friendless_landmark_panics`: a node whose last friend was removed died 1.4 s after its restart.

**Cause.** `needless` looked at the port of a flow's last body before it asked whether that body was stranded. A stranded body never had a slot, so the slot was 0, and a node with no friend has no ports.

**Fix.** It asks about stranded bodies first. The other uses of a slot come from a link. It costs nothing.

**Test.** `TestARepeatAtANodeWithNoFriendIsStranded` panics without it. The script holds.

# Hamlets on their radios made a whole town say `cut_off` (F171)

**Found by** a tester, with `hamlets_on_their_radios_make_the_whole_town_say_cut_off.py`. A town of 75 nodes had about 21 landmarks. Five hamlets lost their fibres, and every node warned that it reached 25 of 85 nodes, while all got mail.

**Cause.** From 24 landmarks on, the size is estimated from the 24th rank. A stub elects whatever the rank, so that rank was about 0.9.

**Fix.** Every estimate leaves out the landmarks of stubs: the census, the election, `small` and the wait for nearer anchors. Most are now [not heard at all](../regional-fields.md).

**Test.** `TestHamletsLandmarksMakeNoTownSayThatItIsCutOff`, whose hamlets have two radios and so are still heard. With the old census it reaches 56 of 128 nodes. The script holds. The fix has no cost.

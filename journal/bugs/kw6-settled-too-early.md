# Nodes on a slow channel said `settled` too early (KW6)

**Found by** the script `shared_radio_channel`. Five nodes on 5.5 kbit/s all said `settled` at 25 s, and only 2 to 7 of 16 texts that were sent then were on time.

**Cause.** Word took longer than the turns of the election, so each became a landmark that knew no other. Its book was then whole, and it was its own anchor. Two earlier fixes had waited for records, of which such a book lacks none.

**Fix.** A landmark that knows no other is settled only once a linked friend has a voltage in its field. In a small network it also waits for its records, within the 70 s that `filling` lasts.

**Tests.** `TestLandmarksThatHaveYetToHearOfEachOtherAreNotSettled`, and `TestNodesOnASharedChannelAreNotSettledWhileTheirBooksFillIt`, which was expected to fail.

**Left.** The script held in 3 of 5 runs. In the others, one or two first texts were late, by 3 and 4 s in one: the nodes can reach each other at 70 s, but records cross for up to 45 s more. To wait for those gave no late text in the simulator, and a start of 95 s, where the script allows 90.

# A small field that crossed only a ruined link

`TestMailLeavesAFastLongLinkThatLosesMostPackets` failed after a change of timing. It had passed by luck: about 6 seeds of 24 failed, with letters of 64 KiB
taking 200 s and more beside a good detour that needs 3. All of this is from the simulator.

**Cause.** A ruined link is weakened by 20 nepers, but `audible` went by its length alone. So the destination's small field was told across it, where it arrived far below
the floor, and not across the detour, where it would have been stronger. A packet follows its destination's field if that is there at all, so all mail took the ruined link.

**Fix.** The fall across a cable includes its weakening. No letter of the 24 seeds now takes over 23 s, and the test plays six seeds.

**Left.** Such a link is still often taken for a narrow one, and then sends its parcels in parts. Packets that are queued for it when it is weakened stay there.

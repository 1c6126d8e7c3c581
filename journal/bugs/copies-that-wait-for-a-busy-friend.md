# A lost part of a copy was never repeated to a busy friend

**Found** by the fault search, seed 71000498: three nodes on 10 Mbit/s, and a cut of 4 s. Letters were then 44 s late.

**Cause.** A node repeats nothing to a friend while their link still holds any of its datagrams about copies. But those include its replies as that friend's keeper. A friend that took
300 offers a second always had one on the way, so a fragment that the cut had stranded was never sent again. The log moved only when it took the friend for silent, every 22 s.

**Fix.** The relay says how many of the first datagrams have all gone, and a session waits for those up to its own last. Later ones hold it back only for 2 s and one window's airtime.
With no such wait, needless repeats made seed 2032597 late. A keeper's answers had the same fault, and wait only for their own datagrams.

**Tests.** `TestACopyThatACutLostIsRepeatedToABusyFriend` and `TestAnAnswerIsRepeatedThoughTheLinkHasLaterDatagrams` failed before. The seed passes.

**Cost.** Eight bytes for each such datagram while it is held. No change of protocol.

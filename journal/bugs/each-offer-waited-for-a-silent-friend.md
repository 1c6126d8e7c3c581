# Each offer waited 2 s for a silent friend

- **Found by** `TestTwoMachinesMakeOneHistory`, which failed three times on an overloaded machine.
- **How it showed.** One of a node's two links was cut. It accepted 3 offers in 7 s, while it took 40 letters at the usual pace.
- **Cause,** by reading. A link that has seen stalls is given up later. Until then, every batch waited the whole 2 s for its second copy there.
- **Fix.** A friend that was silent throughout one such wait gets no other until it is heard. The copy is still sent.
- **Test.** `TestASilentFriendIsWaitedForOnceUntilItIsHeard`.
- **Cost.** After a fade of over 2 s, a few more offers are accepted with one friend's copy.
- **Not shown.** Neither starting the machines up to 1.2 s apart (13 runs) nor pausing all nodes for up to 1.5 s (9 runs) made the first test fail.

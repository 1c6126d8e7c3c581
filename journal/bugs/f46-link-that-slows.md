# F46: a link that gets slow never comes back, and one late packet wedges a handshake

**Found by** the testers `mesh` and `guards`, on real processes: `link_that_slows_never_returns`, `radio_that_falls_back_jams_itself`,
`late_packet_wedges_handshake` and `late_packet_wedges_a_link_for_good`.

**Causes.**

1. The meter outlives sessions, and only a link that had never been measured waited long for its first answer. Past a round trip of 5 s, each session ended before it had a sample.
2. A new session pinged five times a second, and each knock set the dials back to four a second. That is more than 2.4 kbit/s carries, so the queue never drained.
3. A dead run's late packet opened a session, which ended the new run's offer but kept its Noise message. That message was then known, and never answered.

**Fixes** (internal/mesh/link).

1. Every session waits 2 minutes for its first sample. If that is over twice the timeout and 1 s, the link forgets its meter and its measured rate, and starts as a new one.
2. Out of the circuit a link has a budget: 3 kB, and then 80 bytes a second. While that is spent it sends a dial and a ping every 2 s, and single answers. A prompt answer refills it.
3. A session that opens clears the messages of the offers that it ends. A dialler also makes a new message after 2 minutes, which frees a friend of the last release.

**Two more of the kind,** from the search's new aim `links` (simulator; 7 of its first 200 seeds were stuck on the old code):

- A radio whose rate was set, and that fell to 2.4 kbit/s, was given up at each long parcel, and some mail never crossed (4 of 2,500 seeds). A link that is given up for late answers
  now sets the rate aside and measures the wire, until a long parcel is prompt again. Routing still goes by the nominal rate. Test: `TestANominalRateIsSetAsideWhileTheWireIsFarSlower`.
- After a slow wire mended, the end that noticed first pinged more often, so the other never pinged, and kept its old length for good. Each end now measures at least
  every 30 s. Test: `TestBothEndsOfAnIdleLinkFindThatItsWireHasMended`.

**Tried first.** One gate for both dials and pings: the pings came first and could starve the dials, and alarms rang for nothing.

**Tests.** `TestALinkComesBackOnAWireThatHasBecomeFarSlower`, `TestALatePacketOfADeadRunDoesNotWedgeTheNextRunsHandshake` and `TestADialThatIsNeverAnsweredIsMadeAnew` failed before.

**Cost.** No change of protocol. A link that has been down for long dials at most about once in 1.3 s, where a lossy one dialled up to four times a second.
A radio that falls back while it is busy first has its buffer filled by resends, so with 27 s of buffer at 2 kbit/s it took up to 133 s to carry mail again (modelled wires).

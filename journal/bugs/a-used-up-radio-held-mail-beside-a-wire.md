# A radio with no airtime held mail, though a wire was up

**Found by** a tester (a model), on real processes: `used_up_radio_holds_mail_though_a_wire_is_up` and `used_up_radio_keeps_failed_mail_unconfirmed`. Letters and copies waited for minutes.
`used_up_spare_radio_keeps_its_link_from_the_fibre` has [another cause](a-spare-radio-kept-a-link-from-its-wire.md).

**Cause.** Since F114's fix, a link outlasts its wait for airtime. It stayed `Up`, so nothing looked for another way. Before, it died.

**Fix.** Such a link counts as doubtful until a quarter of the allowance is back, if its node has a link that need not wait. Its packets are routed afresh every 6 s. A body with no other way uphill sends a scout each time, since its destination's field may come only by the radio. The link's `trouble` says so.

Simulated, with 10 kB across 9,600 bit/s at 1%:

| Design | Round two wires of 5 or 100 ms | Of 300 ms | Minutes if the radio is the only way, in a line of 28 nodes |
|---|---|---|---|
| Before | No | No | 10 to 11 |
| Doubtful | Yes | No | 10 to 11 |
| Doubtful, and 20 nepers weaker | Yes | No | 11 to 14 |
| The same at both ends | Yes | No | 18 to 23 |
| **Doubtful, with scouts** | Yes | Yes | 10 to 11 |

A weaker cable moves every field behind it, and those adverts need the airtime.

**Cost.** Each waiting body is copied onto idle links every 6 s. A piece that has gone round still crosses the radio later.

**Open.** Where the way round is longer than the radio, those pieces keep ordinary offers for that way refused until they have crossed. To ignore the radio's load would accept mail without bound where it is the only way.

**Tried:** to leave bodies that have sent a scout out of that load. Offers were taken, but the test still failed. Where the radio is the only way, scouts leave too, for dead ends: in 10 minutes 48 texts were not refused and 8 arrived, against 36 and 10.

**Tests:** `TestMailGoesRoundARadioWhoseAirtimeIsUsedUp`. `TestOffersAreTakenBesideAUsedUpRadioWithALongWayRound` is expected to fail.

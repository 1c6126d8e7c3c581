# F48: one pause throttled a destination's senders for good

**Found by** the tester `letters`, with `one_pause_throttles_a_destination_for_good`. Its control mostly failed too.

**Cause.** With no known rate, a destination takes its backlog over its wait for the rate of its copies. A pause makes that far too low. It stayed until nobody had written for 30 s, and senders that kept to it caused no new measurement.

**Fix.** The measure doubles every 2 s without a stall, and is then forgotten. That holds whatever made it too low.

**Test.** `TestAShareLastsOnlyWhileCopiesStall`, and the script.

**Cost.** Under a lasting flood, the copies stall again every few seconds.

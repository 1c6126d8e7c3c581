# F115: one sender's burst is accepted, and expires on a working path

- **Found by** a tester at 9ca07a8: `burst_for_a_rated_link_is_not_refused`. Up to 189 photos got 202 within a second, for a bridge of 250 kbit/s.
- **Cause:** a sender none of whose links has a rate had no bound until word of a load came, and that word allows far over 20 seconds at first.
- **Fix:** such a sender holds offers beyond 600 kB, or beyond 20 seconds of the rate so far, for the path's first second. After that, a path that has met a long queue is judged by its rate.
- **Test:** `TestABurstIsTakenOnlyAsFarAsAFarBridgeCarriesIt`. Simulated, 8 photos are accepted in place of 88.
- **Cost:** an offer may wait up to 2 seconds. On a path of 100 Mbit/s, 200 photos are all accepted in 1.12 s in place of 1.01.
- **Not built:** a finite lead for all, which would refuse bursts on every fast network.

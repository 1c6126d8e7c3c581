# WebSocket could not link over a round trip of 7 s or more

- **Found by** arithmetic, while F116 was fixed.
- **Cause:** a connection had 15 s for its two or more round trips, so that a second could follow in time after an outage. A silence of 15 s ended it.
- **Fix:** a new try still begins every 15 s, but earlier ones go on for up to 90 s, and the first to end counts. The silence that a connection bears grows with the time that it took to begin.
- **Measured** on real processes with `websocket_never_links_at_a_long_round_trip`: it linked with `FAULT_RTT` at 12 and at 16. The text took 122 s at 12, and was still pending after 150 s at 16. That lateness belongs to KA53.
- **Test:** `TestAFarFriendsAnswerIsWaitedFor`.
- **Cost:** up to six sockets for an address that never answers.

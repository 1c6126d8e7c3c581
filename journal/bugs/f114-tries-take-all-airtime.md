# F114: tries take all of a radio's airtime

- **Found by** a tester at 9ca07a8: `used_up_airtime_never_comes_back`, `absent_friend_uses_up_the_airtime`, `radio_that_keys_up_slowly_jams_itself`.
- **Showed as** links that stayed down for good under `airtime=1`, and a first text of three minutes on a modem that keys up in 0.5 s.
- **Cause:** the host dropped frames without telling the link, whose pings and dials then took all airtime as it came back. Timers went by a frame's bytes alone.
- **Fix:** links ask the radio's account first, and each kind of packet leaves some for those that matter more (link/allowance.go). A relay rations repeated questions while airtime is scarce (relay/ration.go). A link measures the key-up by its quickest ping (link/keying.go).
- **Tests:** internal/node/airtime_test.go.
- **Cost:** an absent friend is dialled more seldom while the allowance is not nearly whole.

## What is left

All figures are simulated. Mail that outruns the allowance takes three to five times its usual bytes: a letter of 20 kB at 9,600 bit/s and 1% took about 3 hours and 220 kB, against 53 kB with no limit. Before the rationing it took 4 h 40 min, and a text at 1,200 bit/s and 1% had not come after 10 hours. The end that still has airtime goes on asking, and the link's acknowledgements of that take most of what the other gets back. The cure would be word on the link that an end is short.

At first every parcel waited for the whole reserve. Bare acknowledgements of the friend's repeats then kept back the reply that would end them, and a friend that restarted waited 42 minutes. With parcels riding on those acknowledgements it waits 5.

Tried and dropped: keeping only the newest two answers of one shape in the queue. It gained nothing, and lost receipts cost resends.

# F114: tries take all of a radio's airtime

- **Found by** a tester at 9ca07a8: `used_up_airtime_never_comes_back`, `absent_friend_uses_up_the_airtime`, `radio_that_keys_up_slowly_jams_itself`.
- **Showed as** links that stayed down for good under `airtime=1`, and a first text of three minutes on a modem that keys up in 0.5 s.
- **Cause:** the host dropped frames without telling the link, whose pings and dials then took all airtime as it came back. Timers went by a frame's bytes alone.
- **Fix:** links ask the radio's account first, and each kind of packet leaves some for those that matter more (link/allowance.go). A relay rations repeated questions while airtime is scarce (relay/ration.go). A link measures the key-up by its quickest ping (link/keying.go).
- **Tests:** internal/node/airtime_test.go.
- **Cost:** an absent friend is dialled more seldom while the allowance is not nearly whole.

## The steps

All figures are simulated, at 9,600 bit/s and 1%. A letter of 20 kB takes 53 kB with no limit.

| Step | Time | Bytes of both ends |
|---|---|---|
| Links wait for airtime | 4 h 40 min | 360 kB |
| Questions are rationed while this end is short | 3 h 20 min | about 260 kB |
| Parcels ride on acknowledgements | 3 h | 220 kB |
| A keeper remembers one handed letter for hours, at up to 96 KiB of memory, so that it is not copied back | 63 min | 79 kB |

A friend that still had airtime went on asking, and acknowledgements took all that the short end got back: after a friend's return, 3 of 14 texts had not come in two hours. With questions to a silent friend rationed too, all came within 7 s in a first form, which also held back questions for one that had passed while airtime was ample. That was taken out after a text on real processes needed 30.3 s. **A friend's return is still open:** `FAULT_CASE=back` fails on real processes, since the upkeep of the return takes what is left of the allowance, and `TestAFriendsReturnLeavesTheOthersTheirAirtime` is expected to fail. Rationing costs time if a packet is lost beyond the link: its third try waits for 16 times its airtime to come back.

At 1,200 bit/s and 1%, a start needs more than the allowance, and the first text takes 50 minutes.

At first every parcel waited for the whole reserve. Bare acknowledgements of the friend's repeats then kept back the reply that would end them, and a friend that restarted waited 42 minutes. With parcels riding on those acknowledgements it waited 5.

Tried and dropped: keeping only the newest two answers of one shape in the queue. It gained nothing, and lost receipts cost resends.

# WebSocket stalled under heavy loss

- **Found by** a tester (a model): `websocket_stalls_under_loss`. KA85 says that it had never been tried.
- **Showed as** 8 and 54 of 80 texts over 30 s late at 40% loss, on real TCP.
- **Cause:** TCP doubles its wait with each loss in a row. Once over half of the round trips fail, the mean wait has no bound.
- **Fix:** on Linux both ends bound that wait at four round trips, and at least a second (websocket/persist.go). The bound follows the kernel's measured round trip, since a fixed one would fill a slow wire with resends.
- **Measured** on real processes: none of 80 was late in two runs at 40% (worst 18 and 20 s), or in one at 48% (worst 28 s).
- **Test:** `TestBothEndsKeepTheirResendsFromBackingOff`.
- **Not covered:** the bound needs Linux 6.15. Older kernels get only `TCP_THIN_LINEAR_TIMEOUTS`. Other systems, and a proxy's own connections, back off as before.

## With no proxy it is rare, but open

Two runs had been too few. Of 24 runs at 40% on a busy machine, 4 had a text over 30 s at 0c78beb7 (worst 42 s), and 1 after the fixes that followed it (37 s). So the plain script is an expected failure too.
The kernel takes no bound under a second, and one lost segment holds up all later ones.

## Behind a proxy (open)

`FAULT_CASE=proxy` shows that, and is expected to fail. Texts over 30 s, of 80, on real processes:

| | 40% loss | 48%, two runs |
|---|---|---|
| As it is | 4 | 19 and 22 |
| A new connection after 6 s of silence, with a try every 2 s | 0 | 22 and 35 |

That was dropped: it gains nothing at 48%, and a slow link's heartbeats are up to 12 s apart. Several connections side by side were not tried.

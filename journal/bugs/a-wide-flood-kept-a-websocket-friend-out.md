# A flood from many networks, or from a friend's own address, kept it out

- **Found by** reading the fix of KA19, and shown by `wide_flood_keeps_a_websocket_friend_out`.
- **Showed** only with `FAULT_CASE=tunnel`, where the request comes 0.3 s after the connection: no link in 30 s under 1,000 connections a second. Without that gap, the proof in the request already got the friend in.
- **Cause:** until its request came, a friend's connection was like any other, and 64 newer ones closed it.
- **Fix:** on Linux the kernel keeps a connection back until it has bytes, or for a second (`TCP_DEFER_ACCEPT`).
- **Measured** on real processes: the friend linked in 3.6 to 4.0 s, in both kinds of flood.
- **Test:** `TestAConnectionThatSpeaksIsTakenBeforeASilentOne`. The older tests of strangers run without that option, since they count on the order of silent connections.
- **Cost:** a silent connection lasts a second longer. A flood that brings 64 connections in the time that one request takes to answer can still close a friend's try.

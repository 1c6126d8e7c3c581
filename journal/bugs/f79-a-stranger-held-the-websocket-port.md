# A stranger held the WebSocket port (F79, KA19)

- **Found by** a tester: ka19_stranger_keeps_a_websocket_friend_out, replayed_dials_hold_websocket_connections.
- **How it showed.** 200 connections a second kept a distant friend out. Recorded dials kept connections open.
- **Cause.** The oldest unproved connection gave way, whoever had made it. Any reply counted as proof of a friend.
- **Fix.** The greediest gives way: by network, by address, by the address that a proxy names, and then by how far it has come. Only a sealed packet proves a friend. That comes a round trip later, so the request carries a copy of the dial, which wins it back.
- **Test.** `TestAFloodDisplacesOnlyItsOwnConnections`, `TestADialIsAnsweredAtOnceAndKeepsNoConnectionOpen`.
- **Cost.** A dialler on 9ca07a8 sends no such copy, so by arithmetic it may need a round trip under 2.5 s. A flood from 64 networks, or one that apes a friend from the friend's own address, still displaces it.

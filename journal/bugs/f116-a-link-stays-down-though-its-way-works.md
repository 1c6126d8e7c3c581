# F116: a link stays down though its way works

- **Found by** testers at 9ca07a8: `new_baud_never_takes_effect`, `dead_name_server_keeps_a_websocket_down`, `websocket_never_links_at_a_long_round_trip`.
- **Causes:** a link kept a radio's old options as the place where the friend was last heard, and dialled that first. WebSocket looked its name up afresh for each connection. A stranger's five seconds ran out before its first packet came.
- **Fix:** a link leaves a radio that is no longer listed (`followRadio`). WebSocket falls back on the address last reached, also a proxy's (websocket/places.go). A request carries the latest sealed packet or answer beside its dial, so a far friend proves itself with its second connection.
- **Tests:** `TestARadiosNewOptionsReplaceTheOld`, `TestANameThatNoLongerResolvesKeepsItsLastAddress`, `TestAFriendsProofGoesWithItsRequest`.
- **Cost:** a second look-up for each reconnection. As with UDP, a restart forgets the address.
- **Left:** WebSocket cannot link at a round trip of over 7.5 s, or less with TLS: its 15 s to connect must cover two.
- **Wrong guess:** more time for a stranger whose dial was answered. That broke the promise of 5 s, and `replayed_dials_hold_websocket_connections`.
- **Second wrong guess:** one packet in the request, dial or proof. The script held in two of three runs; with both it held in four of four.

# A spare radio kept a link from its wire

**Found by** a tester (a model), on real processes. Each case has the script that it is named after.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `link_never_leaves_the_radio_for_a_far_websocket` | After one cut, the link stayed on 2,400 bit/s for good. | The listener hung up after 5 s unless it had sent a sealed packet. A race has only soundings, and its nine take longer from a round trip of 0.55 s. | An echo keeps a connection too. Like a sealed packet, no recorded one can draw it. | `TestAnEchoMakesAConnectionAFriends` |
| `dead_spare_radio_hides_a_mended_fibre` | Mail to a home behind a NAT waited 76 s on a working fibre. | Other addresses were sounded only at heartbeats, which are up to 75 s apart on a radio. By then the friend had given up the session, and could answer no sounding. | A link on a radio tries its wires every 5 s, with a sounding and with a dial that only a friend with no session heeds. | `TestADeadRadioDoesNotHideAMendedWire` |
| `new_address_is_never_looked_up_behind_a_spare` (a case of KA71) | A friend's new address got no packet. | Host names were looked up only while the link was down. | One that the link does not use is looked up every 30 s. | `TestAHostNameIsLookedUpWhileTheLinkIsOnASpare` |

The first two came with earlier fixes: of the flood of strangers, and of the radio's key-up.

**Cost.** A dead wire gets two small packets every 5 s while its link is on a radio. The radio gets none. A name server is asked every 30 s for each host name that is only a spare.

**Not taken.** A shorter heartbeat while the key-up is unknown would mend the second script, but not the same case at 1,200 bit/s.

# Real networks, backups and packages

The losers here were ruled out on paper, and were not built. Figures are from real processes.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Renewing link keys | Each direction steps its key with Noise's `REKEY` every 2 minutes, and the packet's kind says which key | A new handshake every few minutes | A handshake starts a new session, which voids all that the friend was told. One that kept the session would need a second state machine, and 2 packets and public-key steps for each link. The step costs no byte. It gives up recovery from a stolen session key, but whoever can read that key in memory has the node's own key too. |
| A cap | Its own setting and its own clock, at the one place where packets leave | Making `kbit_s` strict | The pacer holds only parcels. It also takes a packet to spend its airtime on the wire, which is false for a cap on a fast wire, and would spoil the measured delay. |
| Packets other than parcels, under a cap | At once out of 2,560 bytes of slack, and dropped past that | Queued | An acknowledgement that waits behind a 640 ms parcel looks like a dead link. |
| Telling the friend | In every frame without a parcel | Once, until it is acknowledged | It needs no state, takes no room from a parcel, and costs an uncapped link nothing. |
| A name with several addresses | Dial up to 16 together | One for each look-up, as at first | At 10 s each, three dead addresses used up the 30 s of promise 6. |
| The backup's encryption | age, with scrypt at 2^15 | age's default of 2^18; a format of our own | 256 MiB is more than a router has. A least length for the passphrase makes up some of that. Another program can open the file. |
| Root and the packaged node | The command becomes the folder's owner | A group that may read the folder | Files that root wrote would be closed to the service, and a group would hold the key. |

With a cap of 400 kbit/s set at one end of a veth pair and large messages both ways, the kernel counted 286 and 358 kbit/s over
15.6 s. Over a renewal of keys it counted no handshake, and the nodes no advert, commit, bad packet or link death.

The worry about a stale backup was that a keeper which it lacks would be told to drop its copy. It is not: with a backup from before
all friends, and with one that had only a friend who was no keeper, unread and unsent mail came back once the others were added.
In the second case a message that was sent afterwards was listed before the recovered one.

`TestDailyUse` and `TestRuinedNodeIsReplaced` passed under qemu-user for arm and for mipsle, with `-program` naming a wrapper.

# F47: one stalled interface takes down all links, and sockets and host names fail for good

**Found by** the tester `guards`, on real processes: `one_stuck_radio_takes_down_all_links`, `deaf_after_its_interface_is_made_again`,
`start_before_loopback_loses_ipv6` and `dead_first_name_server_hides_friends`. Each time the status blamed the friend.

| Cause | Fix (internal/daemon) |
|---|---|
| Packets in a stalled interface's queue count against the one socket, so every send got EAGAIN. | A full socket is closed and bound again at the same address, at most once a second (`rebind.go`). A full second port is dropped. |
| A link-local bind is tied to the interface's number. | If `listen` or `api` has a zone, the number is compared every 2 s, and the address is bound again. |
| Package net probes through loopback whether one socket can take IPv4 and IPv6. | A wildcard asks for that socket directly (`bind.go`). |
| A look-up had 5 s, which is the wait for one server, and a dropped AAAA question held back the A answer. | It has 2 minutes, waits for no other look-up or reload, and IPv4 is also asked for alone (`lookup.go`). |
| Failed sends were dropped unseen. | They are counted in `failed_sends` and logged ever more rarely, and give the `trouble` of a link that is down (`unsent.go`). |

**Not chosen.** A socket for each friend needs SO_REUSEPORT, with which a second node could bind the same port unnoticed.

**Tests.** The five in cmd/voltmesh/sockets_linux_test.go, on real processes in network namespaces. Each failed before.

**Cost.** A replaced socket loses what it had not yet read, which links resend. A named friend that is down costs one more A question every 10 s.
The status has a new field. Systems other than Linux get only the look-ups, the count and the new bind to an interface.

// Package link carries parcels between friends: a Noise session over any transport of packets, acknowledgements and resends, pacing,
// and the measurements that tell the circuit how long each link is.
//
// Parcels arrive at most once, in any order. The sender keeps each until it is acknowledged or recalled, or
// reported lost if it is lazy.
//
// A link is in the circuit only while both directions work. Each kind of bad wire has a file:
//
//	reception.go   loses most of its packets
//	flap.go        keeps failing for a moment
//	policer.go     drops what exceeds a rate
//	slowness.go    carries a few kbit/s, and nobody has given the rate
//	gauge.go       is far slower than its ends believe; overdue.go waits for the queue that this has made
//	medium.go      is a radio channel, on which all links and nodes take turns; onair.go has a link's part
//	narrows.go     drops long packets
//	change.go      suddenly becomes far slower or longer
//	address.go     fails at one of the friend's addresses; race.go looks for a quicker one
//	uplink.go      shares a slow modem with the node's other links; uplinkrate.go times it, and narrowuplink.go paces a very slow one
//	upkeep.go      shares a channel that dials and pings alone could fill
//	stall.go       only seems bad, because processors are short
//
// A round trip may take up to a minute. A letter needs 1.5 of them, or 3.5 if its copies cross the same link. After a
// cold start the first letter needs 4 more.
package link

package link

import "time"

// An Endpoint is a place at which a friend may be reached. Only the host knows what it stands for. Two that stand for
// the same place are equal, and nil is none.
type Endpoint interface {
	// Transport describes the way there.
	Transport() Transport
	// String is for people.
	String() string
}

// A Transport is what a link must know of a way to carry packets.
type Transport struct {
	// MTU is the longest packet that it takes, without its own headers: LeastMTU or more. A link finds out by itself if the path takes less.
	MTU int
	// Overhead is the bytes that it adds to each packet. Caps and budgets count them. Estimates of airtime go by IPv4's.
	Overhead int
	// Lossless says that it repeats what its wire loses. A late answer is then no reason to send a parcel again.
	Lossless bool
	// BitPerS is the rate of a radio channel on which both ends take turns, or 0 for any other way.
	BitPerS int
	// Airtime is the percentage of any hour in which that radio may send, or 0 if it has no limit.
	Airtime int
	// KeyUp is how long that radio holds the channel for each packet, besides the time of its bytes.
	KeyUp time.Duration
}

// isRadio reports whether an endpoint is a channel. A packet from there may be anybody's, and for anybody.
func isRadio(e Endpoint) bool { return e != nil && e.Transport().BitPerS > 0 }

package daemon

import (
	"net/netip"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/store"
)

// host is the world as the core sees it. A core that is live calls it with the mutex held. One that is still being
// made can only read and log.
type host struct {
	*store.Store
	d        *daemon
	live     *bool
	bootedAt time.Duration
}

// Read cuts a slow start short when the node stops.
func (h host) Read(log string, index uint64) []byte {
	if !*h.live && h.d.halted.Load() {
		return nil
	}
	return h.Store.Read(log, index)
}

func (h host) Transmit(to netip.AddrPort, packet []byte) {
	if *h.live && !h.d.halted.Load() {
		h.d.socketFor(to).send(to, packet)
	}
}

var _ node.Machine = host{}

func (h host) TransmitFromOtherPort(to netip.AddrPort, packet []byte) {
	if *h.live && !h.d.halted.Load() {
		h.d.sendFromOtherPort(to, packet)
	}
}

func (h host) Elapsed() time.Duration { return h.d.clock.now() - h.d.eventAt }

// Wall is that of the event's time. A process that is kept waiting within an event would otherwise count the wait as
// time spent switched off, and fail mail early.
func (h host) Wall() time.Time {
	at := h.bootedAt
	if *h.live {
		at = h.d.eventAt
	}
	return time.Now().Add(at - h.d.clock.now())
}

func (h host) InboxGrew() {
	if *h.live {
		h.d.inbox.grew()
	}
}

func (h host) OutcomesGrew() {
	if *h.live {
		h.d.outcomes.grew()
	}
}

func (h host) Say(text string) { h.d.log.Print(text) }

func (h host) LinkChanged(name identity.Name, up bool) {
	h.d.friends.linkChanged(name, up)
	if up {
		h.d.log.Printf("the link to %s is up", name)
	} else {
		h.d.log.Printf("the link to %s is down", name)
	}
}

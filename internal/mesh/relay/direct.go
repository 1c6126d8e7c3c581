package relay

import (
	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A link's session proves the same two keys as the seal of a datagram between its two ends. So on a thin link such a
// datagram goes direct: without its tag, its destination's address, or the options that only relays read.
// It stays encrypted, and keeps its tag in memory, so it can still turn to any other link.

// ThinKbitPerS is the rate under which links and keepers use their shortest forms.
const ThinKbitPerS = link.ThinKbitPerS

// directHops stands in place of an envelope's hop count, which is otherwise at least 1.
const directHops = 0

const tagSize = chacha20poly1305.Overhead

// thin reports whether a link is that slow, and its friend can read those forms.
func thin(l *link.Link) bool { return l.Thin() }

// GoesDirect reports whether this node's datagrams for that one will most likely do so.
func (r *Relay) GoesDirect(id wire.ID) bool {
	l := r.Links.Find(id)
	return l != nil && l.State() == link.Up && thin(l)
}

// mayGoDirect is false for a body that the friend fills in from its disk, since only the tag would show a wrong filling.
func (p *Packet) mayGoDirect(l *link.Link) bool {
	return p.SealedFor != nil && l.ID == p.To.ID && *p.SealedFor == l.Friend.Keys.Exchange && !p.abridged()
}

func (w *speller) direct(b []byte) []byte {
	p := w.p
	read := Packet{Repeat: p.Repeat, Urgent: p.Urgent, onTrail: p.onTrail, aside: p.aside, MadeAt: p.MadeAt}
	var space [mostOptions]byte
	return w.payload(w.address(w.front(b, directHops, read.appendOptions(space[:0])), p.source()))
}

// vouch completes a packet that has come direct. It returns nil unless the link's friend has made that packet.
func (r *Relay) vouch(l *link.Link, p *Packet) *Packet {
	if !l.Speaks(link.ThinRevision) || p.From != l.ID || p.Kind > Keeping {
		return nil
	}
	p.Hops, p.To.ID, p.VouchedBy = 1, r.id, new(l.Friend.Keys.Exchange)
	return p
}

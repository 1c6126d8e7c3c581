package relay

import "harborline.example/voltmesh/internal/identity"

// abridgedKind stands in an envelope for a Body in its Abridged form.
const abridgedKind = leisurelyKind - 1

// Abridged is a shorter form of one of this node's own bodies, with the same head. Some friends can fill in the rest.
type Abridged struct {
	Payload []byte
	For     func(friend identity.Name) bool

	suits bool // the link that it waits for
}

// crossing is the payload as it goes into a parcel.
func (p *Packet) crossing() []byte {
	if p.abridged() {
		return p.Abridged.Payload
	}
	if p.direct {
		return p.Payload[:len(p.Payload)-tagSize]
	}
	return p.Payload
}

func (p *Packet) abridged() bool { return p.Abridged != nil && p.Abridged.suits }

// filled returns nil for a body that cannot be. Its sender then sends it whole.
func (r *Relay) filled(friend identity.Name, p *Packet) *Packet {
	if p == nil || p.Kind != abridgedKind {
		return p
	}
	if p.Kind = Body; p.From != friend.ID() || r.Fill == nil || !r.Fill(friend, p) {
		return nil
	}
	return p
}

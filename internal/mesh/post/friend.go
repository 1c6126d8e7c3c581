package post

import "harborline.example/voltmesh/internal/mesh/relay"

// keepingHead bytes at the front of a Keeping datagram should seldom change, as a link sends them once.
const keepingHead = 5

// unsealed leaves a Keeping datagram to the keys of its friend's link. Upkeep is always sealed, and so brings the sender's anchors.
func (s *Service) unsealed(p *peer, payload []byte) *relay.Packet {
	seal := func(packet *relay.Packet) {
		sealed := s.seal(p, Keeping, packet.Payload)
		packet.FromAnchors, packet.Payload, packet.Head = sealed.FromAnchors, sealed.Payload, sealed.Head
	}
	return &relay.Packet{Kind: relay.Keeping, To: p.address, Payload: append([]byte(nil), payload...), Head: min(keepingHead, len(payload)), Unsealed: true, Seal: seal}
}

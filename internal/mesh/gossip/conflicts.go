package gossip

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Conflicts have a digest of their own, since a friend on v0.6 skips them and would differ in every session.
// An end sends it once it knows of a conflict, and sends them all if its friend asks. After that it passes on what is news.

// conflictPeer is a Peer's part in that.
type conflictPeer struct {
	sentDigest        bool
	heardDigest, asks bool
	asked             bool
	passed            int // of those that the set has added
}

// LacksConflicts reports whether the friend has just shown other conflicts than this node has.
func (p *Peer) LacksConflicts() bool { return p.conflicts.asks }

// conflictDigest goes by names alone, since two nodes may hold different proofs for a name with three keys.
func conflictDigest(set *identity.Notices) (sum uint64) {
	for _, c := range set.Conflicts(0) {
		sum += wire.Mix(uint64(c.Name().ID()))
	}
	return sum
}

func (p *conflictPeer) due(set *identity.Notices) bool {
	return p.asks || set.OpenConflicts() > 0 && (!p.sentDigest || p.passed < set.AddedConflicts())
}

func (p *conflictPeer) next(b []byte, room int, set *identity.Notices) []byte {
	switch {
	case p.asks:
		p.asks = false
		return append(b, kindAskConflicts)
	case !p.sentDigest:
		p.sentDigest, p.passed = true, set.AddedConflicts()
		return binary.BigEndian.AppendUint64(append(b, kindConflictDigest), conflictDigest(set))
	}
	end := len(b) + room
	b = append(b, kindConflicts)
	for count, c := range set.Conflicts(p.passed) {
		if len(b)+identity.MaxConflict > end {
			return b
		}
		b, p.passed = c.Append(b), count
	}
	p.passed = set.AddedConflicts()
	return b
}

// hear stops at the first conflict that is forged.
func (p *conflictPeer) hear(kind byte, in *wire.Reader, set *identity.Notices) error {
	switch {
	case kind == kindConflictDigest && !p.heardDigest:
		p.heardDigest, p.asks = true, in.Uint64() != conflictDigest(set)
	case kind == kindAskConflicts && !p.asked:
		p.asked, p.passed = true, 0
	case kind == kindConflicts:
		for in.Len() > 0 {
			c, upToDate := identity.ReadConflict(in), p.passed == set.AddedConflicts()
			if in.Err() != nil {
				break
			}
			if _, err := set.AddConflict(c); err != nil {
				return err
			}
			if upToDate { // the friend need not get its own news back
				p.passed = set.AddedConflicts()
			}
		}
	}
	return nil
}

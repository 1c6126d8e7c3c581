package gossip

import (
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// decreePeer compares decrees apart from notices, since a friend on v0.6 skips them and would differ in every session.
type decreePeer struct {
	comparison
	owed     []identity.Decree // the last goes first
	unsorted bool

	namesakesPassed int
}

// keepEndsFirst begins with the parts that let either end of the link back in. The friend would otherwise drop the link for an
// older withdrawal, or be dropped by its own friends, and the newer would get no further.
func (p *decreePeer) keepEndsFirst(set *identity.Notices, ends []identity.Certificate) {
	if p.unsorted = false; !slices.ContainsFunc(p.owed, func(d identity.Decree) bool { return d.Kind == identity.WithdrawalDecree }) {
		return
	}
	ends = slices.DeleteFunc(slices.Clone(ends), func(c identity.Certificate) bool { _, found := set.PartAgainst(c); return !found })
	var first, rest []identity.Decree
	for _, d := range p.owed {
		if slices.ContainsFunc(ends, d.Keeps) {
			first = append(first, d)
		} else {
			rest = append(rest, d)
		}
	}
	p.owed = append(rest, first...)
}

// OfferDecree has a decree sent.
func (p *Peer) OfferDecree(d identity.Decree) { p.decrees.offer(d) }

func (p *decreePeer) offer(d identity.Decree) {
	p.owed, p.unsorted, p.namesakesPassed = append(p.owed, d), true, 0
}

// ComparedDecrees reports whether this end has begun to compare them, and whether the friend has. One on v0.6 never does.
func (p *Peer) ComparedDecrees() (here, there bool) {
	return p.decrees.sentDigest, p.decrees.heardDigest || p.decrees.heardBuckets
}

func decreeDigests(set *identity.Notices) (each digest) {
	for _, d := range set.Decrees() {
		each.add(d.Subject, d.Signature)
	}
	return each
}

func (p *decreePeer) due(set *identity.Notices) bool {
	return len(p.owed) > 0 || p.comparison.due(len(set.Decrees()))
}

func (p *decreePeer) next(b []byte, room int, set *identity.Notices, ends []identity.Certificate) []byte {
	if len(p.owed) == 0 {
		return p.comparison.next(b, kindDecreeDigest, decreeDigests(set))
	}
	if p.unsorted {
		p.keepEndsFirst(set, ends)
	}
	end := len(b) + room
	for b = append(b, kindDecrees); len(p.owed) > 0; p.owed = p.owed[:len(p.owed)-1] {
		more := p.owed[len(p.owed)-1].Append(b)
		if len(more) > end {
			break
		}
		b = more
	}
	return b
}

func (p *decreePeer) hear(kind byte, in *wire.Reader, set *identity.Notices) (news []identity.Decree, _ error) {
	switch {
	case kind == kindDecreeDigest && !p.heardDigest:
		p.hearDigest(in, decreeDigests(set))
	case kind == kindDecreeBuckets && !p.heardBuckets:
		differs := p.hearBuckets(in, decreeDigests(set))
		for _, d := range set.Decrees() {
			if differs(d.Subject) {
				p.offer(d)
			}
		}
	case kind == kindDecrees:
		for in.Len() > 0 {
			d := identity.ReadDecree(in)
			if in.Err() != nil {
				break
			}
			if added, err := set.AddDecree(d); err != nil {
				return news, err
			} else if added {
				news = append(news, d)
			}
		}
	}
	return news, nil
}

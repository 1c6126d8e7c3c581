// Package gossip brings the authority's notices to every node, and the proof that it has given a name twice.
//
// When a session opens, an end that has any notices sends their digest. A friend whose own differs answers with a digest
// for each bucket, and is sent the buckets that differ. After that, each end passes on whatever is news to it. So a network
// with no notices sends nothing, and no network sends anything on a timer.
package gossip

import (
	"cmp"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A message's first byte. Others are of later versions, and are skipped.
const (
	kindDigest  = iota // the sum of all buckets' digests
	kindBuckets        // the number and digest of each bucket that is not empty
	kindNotices
	_         // had dates of one length
	kindDated // notices, each with its date. They are then sent again without, for v0.5.
	kindConflictDigest
	kindAskConflicts
	kindConflicts
	kindDecreeDigest // these three are like the first three
	kindDecreeBuckets
	kindDecrees
	kindNamesake // one certificate
	kindAgainst  // see Explain
)

const (
	buckets = 64
	// LeastRoom fits any message that cannot be split.
	LeastRoom = max(1+buckets*(1+8), 1+identity.MaxDecree, 1+identity.MaxOfName*(identity.MaxNotice+2+identity.MaxDate))
)

func digests(set *identity.Notices) (each digest) {
	for _, name := range set.Names() {
		for _, n := range set.Of(name) {
			each.add(string(name), n.Signature)
			each.add(string(name), n.Date.Signature)
		}
	}
	return each
}

// A Peer is one end of a session that loses nothing. The zero value is that of a new session.
// A friend can ask for each notice only once in it.
type Peer struct {
	comparison
	owed      []identity.Name // the last goes first, so that news does not wait for a long list
	undated   []byte          // the message that follows one of kindDated
	conflicts conflictPeer
	decrees   decreePeer

	against   *identity.Decree // see Explain
	explained bool
}

// Offer has a name's notices sent.
func (p *Peer) Offer(name identity.Name) { p.owed = append(p.owed, name) }

// Explain has the friend told, once, of a part of a withdrawal that this node does not act on. It ignores the zero value.
func (p *Peer) Explain(part identity.Decree) {
	if part.Kind == identity.WithdrawalDecree && (p.against == nil || *p.against != part) {
		p.against, p.explained = new(part), false
	}
}

func (p *Peer) explains() bool { return p.against != nil && !p.explained }

// Differs reports whether the friend had other notices than this node as the session opened.
func (p *Peer) Differs() bool { return p.differs || p.decrees.differs }

// Due reports whether Next has a message.
func (p *Peer) Due(set *identity.Notices) bool {
	return p.noticesDue(set) || p.decrees.due(set) || p.decrees.namesakeDue(set) || p.explains() || p.conflicts.due(set)
}

func (p *Peer) noticesDue(set *identity.Notices) bool {
	return len(p.owed) > 0 || p.undated != nil || p.comparison.due(len(set.Names()))
}

// Next appends the message that is due. It takes at most room bytes, which must be LeastRoom or more.
// The ends are those of the link.
func (p *Peer) Next(b []byte, room int, set *identity.Notices, ends ...identity.Certificate) []byte {
	switch {
	case len(p.owed) > 0 || p.undated != nil:
		return append(b, p.nextNotices(room, set)...)
	case p.noticesDue(set):
		return p.comparison.next(b, kindDigest, digests(set))
	case p.decrees.due(set):
		return p.decrees.next(b, room, set, ends)
	case p.decrees.namesakeDue(set):
		return p.decrees.nextNamesake(b, set)
	case p.explains():
		p.explained = true
		return p.against.Append(append(b, kindAgainst))
	}
	return p.conflicts.next(b, room, set) // last, as the others may settle one
}

func (p *Peer) nextNotices(room int, set *identity.Notices) (message []byte) {
	if message, p.undated = p.undated, nil; message != nil {
		return message
	}
	undated, dated := []byte{kindNotices}, []byte{kindDated}
	for ; len(p.owed) > 0; p.owed = p.owed[:len(p.owed)-1] {
		moreUndated, moreDated := undated, dated
		for _, n := range set.Of(p.owed[len(p.owed)-1]) {
			if moreUndated = n.Append(moreUndated); n.Date != (identity.Date{}) {
				moreDated = wire.AppendBytes(n.Append(moreDated), n.Date.Append(nil))
			}
		}
		if max(len(moreUndated), len(moreDated)) > room {
			break
		}
		undated, dated = moreUndated, moreDated
	}
	if len(dated) == 1 {
		return undated
	}
	p.undated = undated
	return dated
}

// News is what a message has added to the set, besides conflicts and namesakes.
type News struct {
	Notices []identity.Notice
	Decrees []identity.Decree
	// Against is not in the set, and not checked. See [Peer.Explain].
	Against identity.Decree
}

// Hear takes a message. It stops at the first thing in it that is forged.
func (p *Peer) Hear(in *wire.Reader, set *identity.Notices) (news News, err error) {
	switch kind := in.Byte(); {
	case in.Err() != nil:
	case kind == kindDigest && !p.heardDigest:
		p.hearDigest(in, digests(set))
	case kind == kindBuckets && !p.heardBuckets:
		differs := p.hearBuckets(in, digests(set))
		for _, name := range set.Names() {
			if differs(string(name)) {
				p.Offer(name)
			}
		}
	case kind == kindNotices || kind == kindDated:
		for in.Len() > 0 {
			n := identity.ReadNotice(in)
			if kind == kindDated {
				n.Date = identity.ReadDate(wire.NewReader(in.Bytes(identity.MaxDate)))
			}
			if in.Err() != nil {
				break
			}
			if added, err := set.Add(n); err != nil {
				return news, err
			} else if added {
				news.Notices = append(news.Notices, n)
			}
		}
	case kindDecreeDigest <= kind && kind <= kindDecrees:
		news.Decrees, err = p.decrees.hear(kind, in, set)
	case kind == kindAgainst:
		news.Against = identity.ReadDecree(in)
	case kind == kindNamesake:
		err = hearNamesake(in, set)
	default:
		err = p.conflicts.hear(kind, in, set)
	}
	return news, cmp.Or(err, in.Err())
}

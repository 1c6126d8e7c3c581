// Package gossip brings the authority's notices to every node, and the proof that it has given a name twice.
//
// When a session opens, an end that has any notices sends their digest. A friend whose own differs answers with a digest
// for each bucket, and is sent the buckets that differ. After that, each end passes on whatever is news to it. So a network
// with no notices sends nothing, and no network sends anything on a timer.
package gossip

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A message's first byte. Others are of later versions, and are skipped.
const (
	kindDigest  = iota // the sum of all buckets' digests
	kindBuckets        // the number and digest of each bucket that is not empty
	kindNotices
	_         // had dates of one length
	kindDated // notices, each with its date. They are then sent again without, for 9ca07a8.
	kindConflictDigest
	kindAskConflicts
	kindConflicts
)

const (
	buckets = 64
	// LeastRoom fits any message that cannot be split.
	LeastRoom = max(1+buckets*(1+8), 1+identity.MaxOfName*(identity.MaxNotice+2+identity.MaxDate))
)

func bucketOf(name identity.Name) uint32 { return crc32.ChecksumIEEE([]byte(name)) % buckets }

// digests need no hash: only the authority can make a signature, and it cannot choose one.
func digests(set *identity.Notices) (each [buckets]uint64, sum uint64) {
	for _, name := range set.Names() {
		for _, n := range set.Of(name) {
			d := binary.BigEndian.Uint64(n.Signature[:]) + binary.BigEndian.Uint64(n.Date.Signature[:])
			each[bucketOf(name)] += d
			sum += d
		}
	}
	return each, sum
}

// A Peer is one end of a session that loses nothing. The zero value is that of a new session.
// A friend can ask for each notice only once in it.
type Peer struct {
	sentDigest, heardDigest   bool
	owesBuckets, heardBuckets bool
	differs                   bool
	owed                      []identity.Name // the last goes first, so that news does not wait for a long list
	undated                   []byte          // the message that follows one of kindDated
	conflicts                 conflictPeer
}

// Offer has a name's notices sent.
func (p *Peer) Offer(name identity.Name) { p.owed = append(p.owed, name) }

// Differs reports whether the friend had other notices than this node as the session opened.
func (p *Peer) Differs() bool { return p.differs }

// Due reports whether Next has a message.
func (p *Peer) Due(set *identity.Notices) bool { return p.noticesDue(set) || p.conflicts.due(set) }

func (p *Peer) noticesDue(set *identity.Notices) bool {
	return len(p.owed) > 0 || p.undated != nil || p.owesBuckets || !p.sentDigest && len(set.Names()) > 0
}

// Next appends the message that is due. It takes at most room bytes, which must be LeastRoom or more.
func (p *Peer) Next(b []byte, room int, set *identity.Notices) []byte {
	if !p.noticesDue(set) { // those go first, as they may settle a conflict
		return p.conflicts.next(b, room, set)
	}
	if len(p.owed) > 0 || p.undated != nil {
		return append(b, p.nextNotices(room, set)...)
	}
	each, sum := digests(set)
	if !p.owesBuckets {
		p.sentDigest = true
		return binary.BigEndian.AppendUint64(append(b, kindDigest), sum)
	}
	p.owesBuckets, b = false, append(b, kindBuckets)
	for i, d := range each {
		if d != 0 {
			b = binary.BigEndian.AppendUint64(append(b, byte(i)), d)
		}
	}
	return b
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

// Hear takes a message, and returns the notices that it has added to the set. It adds conflicts too, and stops at the first that is forged.
func (p *Peer) Hear(in *wire.Reader, set *identity.Notices) (news []identity.Notice, err error) {
	switch kind := in.Byte(); {
	case in.Err() != nil:
	case kind == kindDigest && !p.heardDigest:
		_, sum := digests(set)
		p.heardDigest, p.owesBuckets = true, in.Uint64() != sum
		p.differs = p.owesBuckets
	case kind == kindBuckets && !p.heardBuckets:
		var theirs [buckets]uint64
		for in.Len() > 0 {
			i := in.Int(buckets - 1)
			theirs[i] = in.Uint64()
		}
		ours, _ := digests(set)
		for _, name := range set.Names() {
			if i := bucketOf(name); ours[i] != theirs[i] {
				p.Offer(name)
			}
		}
		p.heardBuckets = true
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
				news = append(news, n)
			}
		}
	default:
		err = p.conflicts.hear(kind, in, set)
	}
	return news, cmp.Or(err, in.Err())
}

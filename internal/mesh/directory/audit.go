package directory

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// Pages are not signed, so a liar can leave copies wrong or short. After each notice of the authority, a book has its
// neighbours say again what they have, and shows each page's landmark a digest of its copy. One wrong digest has
// the page written afresh, which mends all copies.
const (
	auditAfter  = 30 * time.Second // by then the liar's friends have the notice too
	auditRounds = 2
	auditShare  = 32 // all books together take this part of a way's rate at most
	auditDigest = 16 // bytes
)

type audit struct {
	notices          uint64        // a digest of those that it has seen
	beginsAt, nextAt time.Duration // the first is 0 once it has begun
}

func (v *view) digestNotices() (sum uint64) {
	for _, name := range v.self.Notices.Names() {
		for _, n := range v.self.Notices.Of(name) {
			sum += binary.BigEndian.Uint64(n.Signature[:])
		}
	}
	return sum
}

// auditPage shows one page at most. It draws that, so that a page with many wrong copies is soon shown by one of them.
func (b *book) auditPage(now time.Duration) {
	a := &b.audit
	if notices := b.digestNotices(); notices != a.notices {
		a.notices, a.beginsAt = notices, now+auditAfter
	}
	if a.beginsAt != 0 && now >= a.beginsAt {
		a.beginsAt = 0
		b.copier.meetAfresh()
		for _, p := range b.pages {
			p.audits = auditRounds
		}
	}
	var due []*page
	for _, p := range b.pages {
		if p.audits > 0 && b.copies(p) && !p.narrow && !b.across(p.landmark) {
			due = append(due, p)
		}
	}
	if due == nil || now < a.nextAt {
		return
	}
	first := b.random.IntN(len(due))
	p := slices.MaxFunc(append(due[first:], due[:first]...), func(x, y *page) int { return int(x.audits - y.audits) })
	p.audits--
	a.nextAt = now + b.airtime(p.landmark, (pollOverhead+auditDigest)*auditShare*len(b.landmarks))
	m := message{verb: verbAudit, subject: b.relay.Landmark, number: p.edition, body: digestLines(p.lines)}
	b.send(now, relay.Address{ID: p.landmark}, m.at(b.group.depth))
}

// digestLines begins with their count.
func digestLines(lines []line) []byte {
	var all []byte
	for _, l := range lines {
		all = binary.BigEndian.AppendUint64(all, uint64(l&^pressing))
	}
	sum := sha256.Sum256(all)
	return append(binary.AppendUvarint(nil, uint64(len(lines))), sum[:auditDigest]...)
}

// hearAudit leaves copies of other editions to the news.
func (b *book) hearAudit(now time.Duration, m message) bool {
	in := wire.NewReader(m.body)
	count := in.Int(mostLines)
	if in.Take(auditDigest); in.Close() != nil {
		return false
	}
	own := b.page(b.relay.Landmark).of(m.depth().ofLandmark(m.subject))
	if m.number == own.edition && own.edition < lastEdition && !bytes.Equal(m.body, digestLines(own.lines[:min(count, len(own.lines))])) {
		b.roll.rewrite(own.edition)
		b.pressed, b.dueAt = b.changes, now
	}
	return true
}

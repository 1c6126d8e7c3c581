package directory

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

func TestOnlyAWrongCopyHasAPageRewritten(t *testing.T) {
	for depth := range depth(3) {
		d := newDesk()
		for n := range uint64(50) {
			d.book.roll.list(0, member{}, lineOf(wire.ID(wire.Mix(n)>>17<<1), present)|pressing)
		}
		own := d.book.page(7)
		copied := own.of(depth.ofLandmark(neighbourID))
		rewrites := func(edition uint64, lines []line) bool {
			d.hear(neighbourID, message{verb: verbAudit, subject: neighbourID, number: edition, body: digestLines(lines)}.at(depth))
			return own.edition != copied.edition
		}
		if rewrites(own.edition, copied.lines) || rewrites(own.edition, copied.lines[:2]) || rewrites(own.edition+1, copied.lines[1:]) {
			t.Errorf("at depth %d, a true copy or another edition has had it rewritten", depth)
		}
		if !rewrites(own.edition, copied.lines[1:]) {
			t.Errorf("at depth %d, a wrong copy stays", depth)
		}
	}
}

// A forged answer with no lines makes a book forget what its neighbour has.
func TestANoticeHasNeighboursSayAgainWhatTheyHave(t *testing.T) {
	d, authority := newDesk(), identity.NewKeys(identity.Seed{1})
	d.self.Notices = identity.NewNotices(d.self.Authority)
	d.hear(neighbourID, message{verb: verbNews, subject: neighbourID, body: newsOf(0, 1, 0)})
	now := time.Duration(0)
	heard := func() uint64 {
		for end := now + 2*auditAfter; now < end; now += rollGap {
			d.book.auditPage(now)
		}
		return d.book.copier.findNeighbour(neighbourID).heard
	}
	before := heard()
	if _, err := d.self.Notices.Add(identity.IssueNotice(authority, "liar", 0, identity.PublicKeys{})); err != nil {
		t.Fatal(err)
	}
	if after, left := heard(), d.book.page(neighbourID).audits; before == 0 || after != 0 || left != 0 {
		t.Errorf("it had heard %d changes and then %d, and %d audits are left", before, after, left)
	}
}

package inbox

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// An Archive has the verdicts that the node gave before its log began.
type Archive interface {
	// Verdict is Taken, Refused or Unknown, or 0 for a letter that is undecided. It is not known while the archive must
	// wait for friends, or for room. Before it says Taken, the archive sees to it that the entry is copied no later than
	// the next record.
	Verdict(now time.Duration, from identity.Name, item *letter.Item) (v letter.Verdict, known bool)
	// Taken returns the record that says that a keyed letter was taken, if it was.
	Taken(from identity.Name, tag letter.Tag) (record mark.Mark, taken bool)
	// Unread counts its entries, and Bytes their bodies.
	Unread() int
	Bytes() int
}

// used is what counts toward the inbox's limit.
func (in *Inbox) used() int {
	if in.Archive == nil {
		return in.bytes
	}
	return in.bytes + in.Archive.Bytes() + in.Archive.Unread()*entryOverhead
}

// noEra is the era of a refusal that stands for a forgotten verdict. No log is in it, so the answer is Unknown.
const noEra = 1 << 61

// recall writes down the archive's verdict on a letter, which is then judged like any other. A refusal is made afresh,
// as if the letter were being cancelled. It reports false if the sender must ask again.
func (in *Inbox) recall(now time.Duration, s *source, q *letter.Request, item *letter.Item) bool {
	if taken, refused := in.lookUp(s, item.Number.Mark, item.Tag); taken != nil || refused != nil || item.Number.Less(s.oldest) {
		return true
	}
	c := &record{number: item.Number, tag: item.Tag, oldest: q.Oldest}
	verdict, known := in.Archive.Verdict(now, s.name, item)
	if !known {
		return false
	}
	switch verdict {
	case 0:
		return true
	case letter.Refused:
		item.Ask = letter.Cancel
		return true
	case letter.Unknown:
		c.refused, c.era = true, noEra
	}
	if !in.mayWrite(s, q.Oldest, maillog.Small, 0) {
		return false
	}
	in.unkept = append(in.unkept, in.write(now, s, c))
	return true
}

// archived returns the archive's verdict on a keyed letter that it has taken, or nil.
func (in *Inbox) archived(s *source, tag letter.Tag) *verdict {
	if record, taken := in.Archive.Taken(s.name, tag); taken {
		return &verdict{Item: feed.Item{Key: record}}
	}
	return nil
}

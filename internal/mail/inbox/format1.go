package inbox

import (
	"time"

	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// Past is the verdicts that this node gave under format 1.
type Past struct {
	Streams map[identity.Name]*format1.Streams
	// Shown has the keyed letters that were taken, each with the mark of the record that says so.
	Shown map[format1.Shown]mark.Mark
}

// noEra is the era of a refusal that stands for a forgotten verdict. No log is in it, so the answer is Unknown.
const noEra = 1 << 61

// recall writes down the verdict that format 1 has on a letter, which is then judged like any other. A refusal is
// made afresh, as if the letter were being cancelled. It reports false if there was no room.
func (in *Inbox) recall(now time.Duration, s *source, q *letter.Request, item *letter.Item) bool {
	streams := in.Past.Streams[s.name]
	if streams == nil || item.Origin == nil || item.Number.Less(s.oldest) {
		return true
	}
	if taken, refused := in.lookUp(s, item.Number.Mark, item.Tag); taken != nil || refused != nil {
		return true
	}
	c := &record{number: item.Number, tag: item.Tag, oldest: q.Oldest}
	switch streams.Verdict(format1.ReadPosition(wire.NewReader(item.Origin))) {
	case format1.Undecided:
		return true
	case format1.Refused:
		item.Ask = letter.Cancel
		return true
	case format1.Forgotten:
		c.refused, c.era = true, noEra
	}
	if s.full(q.Oldest) || !in.log.Room(maillog.Small, 0) {
		return false
	}
	in.unkept = append(in.unkept, in.write(now, s, c))
	return true
}

// shownBefore reports whether a letter with that tag was taken under format 1, and what to say of it for now.
func (in *Inbox) shownBefore(s *source, tag letter.Tag) (say letter.Verdict, shown bool) {
	m, shown := in.Past.Shown[format1.Shown{From: s.name, Tag: format1.Tag(tag)}]
	if shown && in.log.Reached(maillog.Kept, m) {
		say = letter.Taken
	}
	return say, shown
}

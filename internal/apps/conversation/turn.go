package conversation

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// A turn orders messages with no clock: it has the term in which the inbox took one, plus 1, and its place in that term.
// A line of a release up to 9ca07a8 has 0, and where it ended in that release's file.
type turn [2]uint64

var beforeAnyMail = turn{1, 0}

func turnOf(e mail.Entry) turn {
	if e == (mail.Entry{}) {
		return turn{}
	}
	return turn{binary.BigEndian.Uint64(e[:]) + 1, binary.BigEndian.Uint64(e[8:])}
}

func (t turn) compare(u turn) int { return slices.Compare(t[:], u[:]) }

func (t turn) ofInbox() bool { return t[0] > 0 }

// tick rises with each sent message, also if the clock goes back.
func (l line) tick() int64 { return cmp.Or(l.Tick, l.At.UnixMicro()) }

// latest has the highest of each in a file.
type latest struct {
	turn turn
	tick int64
}

func (last *latest) see(l line) {
	if l.Kind == client.EntrySent {
		last.tick = max(last.tick, l.tick())
	} else if l.Turn.compare(last.turn) > 0 {
		last.turn = l.Turn
	}
}

// placeSent puts a new line behind all that the book has.
func (b *Book) placeSent(l *line) {
	b.lastSent.Number++
	if l.place = b.lastSent; b.restored {
		l.Turn = cmp.Or(b.latest.turn, beforeAnyMail)
	}
	if l.tick() <= b.latest.tick {
		l.Tick = b.latest.tick + 1
	}
}

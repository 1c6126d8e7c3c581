package inbox

import (
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A teller shortens the positions in the answers to one sender. A receipt may cross slow radios, so it has only a place once
// the sender has shown that it knows the rest.
type teller struct {
	asker letter.Asker // the boot of the sender
	boot  uint32       // of the positions
	term  mark.Term    // likewise
	first mark.Mark    // the lowest last that was news to that asker, and came with such a position
}

// shorten is for an answer to a visit. Every last comes with its position, so a sender that has heard the first has that too.
func (t *teller) shorten(v *visit, a *letter.Answer) {
	p := a.Position
	switch same := t.asker == v.asker && t.boot == p.Boot && t.term == p.Term; {
	case a.Last.None() || !v.inEra:
	case same && !v.heard.Less(t.first):
		a.Position = p.Short()
	case !same && v.heard.Less(a.Last.Mark):
		*t = teller{v.asker, p.Boot, p.Term, a.Last.Mark}
	}
}

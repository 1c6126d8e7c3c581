package tally

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// Answers are those to one roll call, at one moment. Any goroutine may read them. The zero value has none.
type Answers struct {
	ElsewhereSize int // about the most bytes that Elsewhere takes

	parts  []part
	ask    []string
	sheets sheets
	others []mail.Recipients // of the alerts besides the one that was asked for
}

// A part is one alert of a roll call.
type part struct {
	key   string
	books [3]book
	begun mark.Mark
}

// Answers returns those that have come to any part of a question's roll call. It writes nothing.
func (c *Counter) Answers(n *node.Node, now time.Duration, question mail.Alert) (Answers, error) {
	questions := mail.Questions(n.Questions())
	a, err := Answers{ask: question.Ask, sheets: sheets{}}, c.count(n, now, questions)
	for i := 0; i < len(questions) && err == nil; i++ {
		q := &questions[i]
		if questions.RollCall(q) != questions.RollCall(&question) {
			continue
		}
		a.parts = append(a.parts, part{q.Key, booksOf(q), mark.OfEntry(q.Begun)})
		for _, b := range booksOf(q) {
			err = cmp.Or(err, c.copyBook(n, now, b, a.sheets))
		}
		if q.ID != question.ID {
			other, unread := n.Alert(now, q.ID)
			a.others, err = append(a.others, other.Recipients), cmp.Or(err, unread)
			for _, count := range other.Counts {
				a.ElsewhereSize += count * progressSize
			}
		}
	}
	return a, cmp.Or(err, c.copyBook(n, now, words, a.sheets))
}

const progressSize = 64 // in a map

// A Progress says how far a question has come to one name.
type Progress struct{ Reached, Asking bool }

// With adds one more letter.
func (p Progress) With(state mail.State) Progress {
	return Progress{p.Reached || state == mail.Delivered, p.Asking || state == mail.Unsent || state == mail.Pending}
}

// Elsewhere returns the progress that the roll call's other alerts have made.
func (a Answers) Elsewhere() map[identity.Name]Progress {
	names := map[identity.Name]Progress{}
	for _, recipients := range a.others {
		for r := range recipients {
			names[r.To] = names[r.To].With(r.State)
		}
	}
	return names
}

// Of returns a name's latest choice, or "".
func (a Answers) Of(name identity.Name) string { return a.Standing(name).Choice }

// A Standing is what one name has said to a roll call.
type Standing struct {
	Choice string // its latest, or ""
	// WroteSince says that it has sent another message after that choice, or since the question if it has made none.
	WroteSince bool
}

// Standing returns that of a name.
func (a Answers) Standing(name identity.Name) Standing {
	var latest line
	replied := false
	for _, l := range a.replies(name) {
		if replied = true; latest.said == "" || latest.turn.Less(l.turn) {
			latest = l
		}
	}
	if latest.said == "" || int(latest.said[0]) >= len(a.ask) {
		return Standing{WroteSince: replied || slices.ContainsFunc(a.wordsOf(name), a.cameSinceAsked)}
	}
	return Standing{a.ask[latest.said[0]], slices.ContainsFunc(a.wordsOf(name), func(word line) bool { return latest.turn.Less(word.turn) })}
}

// LastWord returns the place of a name's latest message in its mail, whether or not that was a reply.
func (a Answers) LastWord(name identity.Name) (last mark.Mark) {
	for _, l := range append(a.replies(name), a.wordsOf(name)...) {
		last = mark.Max(last, l.turn)
	}
	return last
}

func (a Answers) replies(name identity.Name) (lines []line) {
	for _, p := range a.parts {
		number, who := placeOf(p.key, name)
		all := slices.Concat[sheet](parseSheet(a.sheets[p.books[0].page(number)]), parseSheet(a.sheets[p.books[1].page(number)]), parseOldSheet(a.sheets[p.books[2].page(number)]))
		lines = append(lines, all.of(who)...)
	}
	return lines
}

func (a Answers) wordsOf(name identity.Name) []line {
	number, who := placeOf(wordsKey, name)
	return parseSheet(a.sheets[words.page(number)]).of(who)
}

func (s sheet) of(who string) sheet {
	return slices.DeleteFunc(s, func(l line) bool { return l.who != who })
}

func (a Answers) cameSinceAsked(word line) bool {
	came := mark.Read(wire.NewReader([]byte(word.said)), mark.Mark{})
	return slices.ContainsFunc(a.parts, func(p part) bool { return p.begun.Less(came) })
}

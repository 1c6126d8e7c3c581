package format1

import (
	"cmp"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// Mail is what a node's facts come to.
type Mail struct {
	// Doubt says that the node may have taken letters of which the facts have no record.
	Doubt bool
	// Generation is that of the latest boot. It is above those of all that the boot knew of.
	Generation uint64

	Entries  []Entry // that are not acknowledged, in order
	Acked    Cursor
	Streams  map[identity.Name]*Streams
	Shown    []Shown   // oldest first
	Letters  []Letter  // that are not settled, in order; none is to the node itself
	Outcomes []Outcome // every change of state, in order; an id's last is its state
}

// A Body is read when it is needed. The zero value is empty.
type Body struct {
	source    io.ReaderAt
	at        int64
	size, sum uint32
}

// body stands for that many bytes at the end of a record.
func body(rec Record, size int) Body {
	start := len(rec.Value) - size
	return Body{rec.Source, rec.At + int64(start), uint32(size), crc32.ChecksumIEEE(rec.Value[start:])}
}

// Read returns nil if the disk has failed since.
func (b Body) Read() []byte {
	data := make([]byte, b.size)
	if b.size > 0 {
		if n, _ := b.source.ReadAt(data, b.at); n < len(data) || crc32.ChecksumIEEE(data) != b.sum {
			return nil
		}
	}
	return data
}

// An Entry is a message in the inbox.
type Entry struct {
	At    Position
	From  identity.Name
	ID    ID
	Hops  int
	Body  Body
	place Position
}

// Shown is a keyed letter that has entered the inbox.
type Shown struct {
	From identity.Name
	Tag  Tag
}

// A Letter is an accepted message.
type Letter struct {
	ID ID
	Origin
	To     identity.Name
	Urgent bool
	Body   Body

	Lifetime, Age time.Duration
	Accepted      time.Time // by the time of day, or zero if that was not believable
	GivenUp       bool      // it must not be sent again, and waits for its destination's verdict
	Unconfirmed   bool      // and that is among the outcomes
}

// NeverLeft reports whether the letter is known not to have left.
func (l *Letter) NeverLeft() bool { return l.Era == neverLeft }

// A Fate is a state with its reason.
type Fate uint8

// The fates.
const (
	Unconfirmed Fate = iota + 1
	Delivered
	Expired
	Unknown
)

// An Outcome is a change of a letter's state.
type Outcome struct {
	At     Position
	ID     ID
	To     identity.Name
	Fate   Fate
	letter Position
}

func positions[V any](m map[Position]V) []Position {
	return sorts.Sorted(maps.Keys(m), Position.Compare)
}

// Mail works out the state of the node with that name, at that time of day. It may be called once.
// Whole says that the facts are those of one undamaged store.
func (f *Facts) Mail(self identity.Name, wall time.Time, whole bool) *Mail {
	m := &Mail{Doubt: !whole || f.Doubt(), Generation: f.generation, Acked: f.acked, Streams: map[identity.Name]*Streams{}}
	f.inbox(m)
	f.completeLetters()
	speaks := f.speakers()
	f.outcomes(m, speaks)
	for _, at := range positions(f.letters) {
		l, n := f.letters[at], f.notes[at]
		if _, settled := f.results[at]; settled || !speaks(l.ID, at) {
			continue
		}
		l.Age, l.Era = f.age(l, wall), allEras
		if whole && n.era != 0 || n.parked && !m.Doubt {
			l.Era = n.era
		}
		if wire.Plausible(l.accepted.wall) {
			l.Accepted = l.accepted.wall
		}
		l.Unconfirmed = n.failedAt.N != 0
		l.GivenUp = n.givenUp || l.Unconfirmed
		if l.To == self {
			m.settleOwn(l.Letter)
		} else {
			m.Letters = append(m.Letters, l.Letter)
		}
	}
	return m
}

func (f *Facts) inbox(m *Mail) {
	for from, src := range f.sources {
		if !f.suspect { // or the node itself had stopped trusting them
			m.Streams[from] = src.streams()
		}
	}
	// Each message is listed once, at its first position. The list is worked on in place, as it may be long.
	entries := slices.DeleteFunc(f.entries, func(e Entry) bool { return f.source(e.From).hides(e) })
	byMessage := func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.From, b.From), a.ID.Compare(b.ID.Position), slices.Compare(a.ID.Tag[:], b.ID.Tag[:]))
	}
	sorts.By(entries, func(a, b Entry) int { return cmp.Or(byMessage(a, b), a.At.Compare(b.At)) })
	entries = slices.CompactFunc(entries, func(a, b Entry) bool { return byMessage(a, b) == 0 })
	sorts.By(entries, func(a, b Entry) int { return a.At.Compare(b.At) })
	f.entries, m.Entries = nil, entries[:0]
	for _, e := range entries {
		at := e.At
		m.streams(e.From).take(e.place)
		if s := (Shown{e.From, e.ID.Tag}); s.Tag != (Tag{}) {
			put(&f.shown, s, e.place)
			put(&f.order, s, at)
		}
		if !f.acked.Passed(at) {
			m.Entries = append(m.Entries, e)
		}
	}
	for s, place := range f.shown {
		if all := &f.source(s.From).all; m.streams(s.From).Verdict(place) == Taken || all.find(place.Boot) == nil || all.Verdict(place) == Forgotten {
			m.Shown = append(m.Shown, s)
		}
	}
	sorts.By(m.Shown, func(a, b Shown) int {
		return cmp.Or(f.order[a].Compare(f.order[b]), cmp.Compare(a.From, b.From), slices.Compare(a.Tag[:], b.Tag[:]))
	})
}

func (m *Mail) streams(from identity.Name) *Streams {
	if m.Streams[from] == nil {
		m.Streams[from] = &Streams{}
	}
	return m.Streams[from]
}

// completeLetters adds the unconfirmed letters of which damage has left only a note. That is enough to ask after them.
func (f *Facts) completeLetters() {
	for at, n := range f.notes {
		if _, ok := f.letters[at]; !ok && n.failedAt.N != 0 && n.number != 0 {
			put(&f.letters, at, letter{Letter: Letter{ID: newID(at, n.tag), Origin: Origin{Place: Position{at.Boot, n.number}}, To: n.to}})
		}
	}
}

// speakers returns a test of whether a letter speaks for its id. A keyed offer that was repeated after a lost disk made a second
// letter with the same id. The store's index then decides, and failing that the one that arrived, or the later.
func (f *Facts) speakers() func(ID, Position) bool {
	speaks := map[Tag]Position{}
	rank := func(id ID, at Position) int {
		switch {
		case f.repeats[[keySize]byte(id.Tag[:])] == at:
			return 2
		case f.results[at].Fate == Delivered:
			return 1
		}
		return 0
	}
	offer := func(id ID, at Position) {
		if other, ok := speaks[id.Tag]; !ok || cmp.Or(cmp.Compare(rank(id, at), rank(id, other)), at.Compare(other)) > 0 {
			speaks[id.Tag] = at
		}
	}
	for at, l := range f.letters {
		offer(l.ID, at)
	}
	for at, res := range f.results {
		offer(res.ID, at)
	}
	return func(id ID, at Position) bool { return id.Tag == Tag{} || speaks[id.Tag] == at }
}

// outcomes lists the events. Friends held none, so those that notes and results name are made again.
func (f *Facts) outcomes(m *Mail, speaks func(ID, Position) bool) {
	for at, n := range f.notes {
		if _, settled := f.results[at]; !settled && n.failedAt.N != 0 {
			put(&f.events, n.failedAt, Outcome{n.failedAt, newID(at, n.tag), n.to, Unconfirmed, at})
		}
	}
	list := make([]Outcome, 0, len(f.results)+len(f.events))
	for _, res := range f.results {
		list = append(list, res)
		delete(f.events, res.At)
	}
	last := map[ID]Fate{} // of the ids that have other events too
	for _, e := range f.events {
		list, last[e.ID] = append(list, e), 0
	}
	sorts.By(list, func(a, b Outcome) int { return cmp.Or(a.At.Compare(b.At), a.letter.Compare(b.letter)) })
	m.Outcomes = slices.DeleteFunc(list, func(e Outcome) bool { return !speaks(e.ID, e.letter) })
	for _, e := range m.Outcomes {
		if _, several := last[e.ID]; several {
			last[e.ID] = e.Fate
		}
	}
	for _, at := range positions(f.results) {
		if res := f.results[at]; speaks(res.ID, at) && (f.restated[at] || cmp.Or(last[res.ID], res.Fate) != res.Fate) {
			m.addOutcome(res.ID, res.To, res.Fate)
		}
	}
}

func (m *Mail) addOutcome(id ID, to identity.Name, fate Fate) {
	m.Outcomes = append(m.Outcomes, Outcome{At: Position{addedBoot, uint64(len(m.Outcomes) + 1)}, ID: id, To: to, Fate: fate})
}

// settleOwn ends a letter to the node itself. Nearly all were taken in the batch that accepted them.
func (m *Mail) settleOwn(l Letter) {
	streams, shown := m.streams(l.To), Shown{l.To, l.ID.Tag}
	switch v := streams.Verdict(l.Place); {
	case v == Taken, slices.Contains(m.Shown, shown):
		m.addOutcome(l.ID, l.To, Delivered)
	case v == Forgotten, m.Doubt:
		m.addOutcome(l.ID, l.To, Unknown)
	case v == Refused, l.GivenUp, l.Age >= l.Lifetime:
		m.addOutcome(l.ID, l.To, Expired)
	default:
		m.Entries = append(m.Entries, Entry{At: Position{addedBoot, uint64(len(m.Entries) + 1)}, From: l.To, ID: l.ID, Body: l.Body})
		m.addOutcome(l.ID, l.To, Delivered)
		streams.take(l.Place)
		if l.ID.Tag != (Tag{}) {
			m.Shown = append(m.Shown, shown)
		}
	}
}

// age counts the time that the node was off only if the time of day is believable at both ends and has not gone back.
func (f *Facts) age(l letter, wall time.Time) time.Duration {
	c, ok := f.clocks[l.Place.Boot]
	if !ok || c.reading < l.accepted.reading {
		c = l.accepted
	}
	age := c.reading - l.accepted.reading
	if wire.Plausible(c.wall) && wire.Plausible(wall) {
		age += max(0, wall.Sub(c.wall))
	}
	return age
}

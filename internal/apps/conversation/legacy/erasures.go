package legacy

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// From v0.4 on, each erasure left a lasting note of what it took: extents, or the hashes of single messages.

// ofExtents is set in the key of a note that has extents.
const ofExtents = 1 << 31

// A span is the numbers from one to another in a run.
type span struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

func (s span) includes(other span) bool { return s.From <= other.From && other.To <= s.To }

// A strand is a run's messages with one name, or with everyone.
type strand struct {
	run  uint64
	with hash
}

const everyone = hash(0)

// ofTerms stands for the run in an extent whose numbers are terms. With that, an erasure of v0.6 took the notes of earlier
// terms that a friend had yet to bring.
const ofTerms = 0

func nameHash(with string) hash { return hashOf(with, "") }

// An extent is a span of a strand.
type extent struct {
	strand
	span
}

// An erasure is a note of extents.
type erasure struct {
	at      mark.Mark // none if the log does not have it
	extents []extent
}

type erasures struct {
	all      []erasure
	spans    map[strand][]span
	messages map[hash]bool
}

func newErasures() *erasures { return &erasures{spans: map[strand][]span{}, messages: map[hash]bool{}} }

func (e *erasures) add(key mail.NoteKey, data []byte, at mark.Mark) {
	if key&ofExtents == 0 {
		for ; len(data) >= 8; data = data[8:] {
			e.messages[hash(binary.BigEndian.Uint64(data))] = true
		}
		return
	}
	one := erasure{at: at}
	for r := wire.NewReader(data); r.Len() > 0; {
		if x := (extent{strand{r.Uint64(), hash(r.Uvarint())}, span{r.Uvarint(), r.Uvarint()}}); r.Err() == nil {
			one.extents, e.spans[x.strand] = append(one.extents, x), append(e.spans[x.strand], x.span)
		}
	}
	e.all = append(e.all, one)
}

// anySpan reports whether some span that was erased of a line's run and conversation is such.
func (e *erasures) anySpan(l *line, such func(span) bool) bool {
	return l.Run != ofTerms && e.anyOfRun(l.Run, l.With, such)
}

func (e *erasures) anyOfRun(run uint64, with string, such func(span) bool) bool {
	return slices.ContainsFunc(e.spans[strand{run, everyone}], such) || slices.ContainsFunc(e.spans[strand{run, nameHash(with)}], such)
}

// has reports whether an erasure names a message.
func (e *erasures) has(l *line) bool {
	if l.fromNote && e.anyOfRun(ofTerms, l.With, func(s span) bool { return s.includes(span{l.NotedIn, l.NotedIn}) }) {
		return true
	}
	return e.anySpan(l, func(s span) bool { return s.includes(span{l.Number, l.Number}) }) || len(e.messages) > 0 && e.messages[l.erasedAs()]
}

// v0.5 could go on with another file after a restart, and so hide the first. An erasure then named only the lines of the one in use.

// missed returns a test of whether such an erasure would have taken a line of f that has been read, if the file in use had had it.
// That is so if the message came before the erasure. Had it still been unread then, the inbox would have given it to the other file.
// The test takes the line's offset in f. termOf places a run among the terms of the log.
func (e *erasures) missed(f, other *file, termOf func(run uint64) (mark.Term, bool)) func(offset int, l *line) bool {
	latest := map[hash]mark.Mark{} // of the erasures that were not made in f, by name
	for _, one := range e.all {
		if slices.ContainsFunc(one.extents, func(x extent) bool { return x.run != ofTerms && f.neverHad(x, other, termOf) }) {
			for _, x := range one.extents {
				latest[x.with] = mark.Max(latest[x.with], one.at)
			}
		}
	}
	return func(offset int, l *line) bool {
		if l.Kind != client.EntryReceived || other.received[l.key()] {
			return false
		}
		erasedAt := mark.Max(latest[everyone], latest[nameHash(l.With)])
		term, known := termOf(l.Run)
		return offset < f.lastErased[l.With] || f.copiedBefore(offset, erasedAt) || known && (mark.Mark{Term: term, Place: l.Number}).Less(erasedAt) ||
			!l.Apart && e.anySpan(l, func(s span) bool { return s.To > f.spans[l.Run].To })
	}
}

// neverHad reports whether an extent is surely of the other file. One that is written afresh forgets the runs that are all erased.
func (f *file) neverHad(x extent, other *file, termOf func(run uint64) (mark.Term, bool)) bool {
	if own, has := f.spans[x.run]; has {
		return !own.includes(x.span)
	}
	_, others := other.spans[x.run]
	term, known := termOf(x.run)
	return others || !f.rewritten || known && len(f.copies) > 0 && f.copies[len(f.copies)-1].to.Less(mark.Mark{Term: term, Place: x.To})
}

// A copying says that a file's lines before an offset had all come when the inbox reached a place.
type copying struct {
	offset int
	to     mark.Mark
}

// copiedBefore reports whether the file shows that a line had come before a place in the log. That needs no knowledge of its run.
func (f *file) copiedBefore(offset int, at mark.Mark) bool {
	i, _ := slices.BinarySearchFunc(f.copies, offset, func(c copying, offset int) int { return c.offset - offset })
	return i < len(f.copies) && f.copies[i].to.Less(at)
}

// placeOf returns the furthest place that an inbox's cursor of v0.5 has reached. It begins with two marks for each of two series.
func placeOf(cursor string) (furthest mark.Mark, known bool) {
	cursor, _, _ = strings.Cut(cursor, "~")
	data, err := base64.RawURLEncoding.DecodeString(cursor)
	r := wire.NewReader(data)
	for range 2 {
		at := mark.Read(r, mark.Mark{})
		furthest = mark.Max(furthest, mark.Max(at, mark.Read(r, at)))
	}
	return furthest, err == nil && r.Err() == nil && !furthest.None()
}

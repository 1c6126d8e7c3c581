package format1

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// sourceRecord encodes one stream, 7, of format 1's record of a sender.
func sourceRecord(next uint64, gaps spans, runs ...run) Record {
	b := Position{7, 1}.Append(Position{7, 0}.Append(nil)[:8:8])[:16]
	b = append(append(b, make([]byte, 8)...), 1)
	b = append(gaps.append(append(Position{7, 0}.Append(b), byte(next))), byte(len(runs)))
	for _, r := range runs {
		b = Position{r.eras[0], uint64(wire.AppendBool(nil, r.overrules)[0])}.Append(Position{r.boot, 1}.Append(b))
		b = append(b, byte(r.from), byte(r.to))
	}
	return Record{Key: sourceKeys + "a", Value: append(b, 0)}
}

func TestAnEntryThatALaterBootOverruledStaysHidden(t *testing.T) {
	const first, later, era, otherEra = 1 << 40, 2 << 40, 1<<22 + 2, 2<<22 + 2
	one := span{1, 2}
	took := sourceRecord(2, nil, run{boot: first, eras: []uint64{era}, span: one})
	refusal := func(era uint64, overrules bool) Record {
		return sourceRecord(2, spans{one}, run{eras: []uint64{era}, overrules: overrules, span: one})
	}
	for name, c := range map[string]struct {
		other  Record
		hidden bool
		want   Verdict
	}{
		"the same":                     {took, false, Taken},
		"taken again":                  {sourceRecord(2, nil, run{boot: later, eras: []uint64{era}, span: one}), true, Taken},
		"refused, knowing its era":     {refusal(era, false), true, Refused},
		"refused on the clients' word": {refusal(otherEra, true), true, Refused},
		"refused in ignorance":         {refusal(otherEra, false), false, Taken},
	} {
		f := Facts{entries: []Entry{{At: Position{first, 1}, From: "a", place: Position{7, 1}}}}
		for _, rec := range []Record{took, c.other} {
			if err := f.Add(rec, true); err != nil {
				t.Fatal(name, err)
			}
		}
		m := f.Mail("b", time.Time{}, false)
		if v := m.Streams["a"].Verdict(Position{7, 1}); (len(m.Entries) == 0) != c.hidden || v != c.want {
			t.Errorf("%s: %d entries, verdict %d", name, len(m.Entries), v)
		}
	}
}

func TestVerdicts(t *testing.T) {
	s := ReadStreams(wire.NewReader((&Streams{current: 7, forgot: 3, list: []stream{{7, 2, spans{{2, 4}, {5, 6}}, spans{{4, 5}, {8, 9}}}}}).Append(nil)))
	for place, want := range map[Position]Verdict{
		{7, 1}: Forgotten, {7, 3}: Taken, {7, 4}: Refused, {7, 6}: Undecided, {7, 8}: Refused, {3, 1}: Forgotten, {5, 1}: Refused, {9, 1}: Undecided,
	} {
		if got := s.Verdict(place); got != want {
			t.Errorf("%v: got %d, want %d", place, got, want)
		}
	}
}

func FuzzEncodings(f *testing.F) {
	f.Add(Passing([]Position{{5, 9}}).Append(nil))
	f.Add(append([]byte{0, 1, 1}, bytes.Repeat([]byte{40}, 53)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		s := &Store{Copies: map[identity.Name]*Copy{}}
		_, _ = s.addCopy(Record{Key: copyKeys + "a/123456789012", Value: b}, true), s.addCopy(Record{Key: shelfKeys + "a", Value: b}, true)
		decodeCursor(Inbox, b)
		decodeCursor(Outcomes, b)
		openParcel(identity.Seed{}, b)
		ReadStreams(wire.NewReader(b)).Verdict(Position{1, 1})
		ReadEras(wire.NewReader(b)).Owns(ReadOrigin(wire.NewReader(b)))
		encoded := ReadCursor(wire.NewReader(b)).Append(nil)
		if again := ReadCursor(wire.NewReader(encoded)).Append(nil); !bytes.Equal(again, encoded) {
			t.Errorf("%x becomes %x", encoded, again)
		}
	})
}

package format1

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/wire"
)

var story = fixture.Read()

func fileOf(name string) []byte { return fixture.File(name + "/data/" + FileName) }

func read(file []byte) *Store { return Read(bytes.NewReader(file), int64(len(file))) }

func mailOf(name string) *Mail {
	return read(fileOf(name)).Mail(identity.Name(name), story.Ended, true)
}

func keysOf(t testing.TB, name string) identity.Keys {
	dir := t.TempDir()
	if err := fixture.Unpack(dir); err != nil {
		t.Fatal(err)
	}
	n, err := folder.Load(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return identity.NewKeys(n.Seed)
}

func (m *Mail) inbox(after Cursor) []client.Message {
	list := []client.Message{}
	for _, e := range m.Entries {
		if !after.Passed(e.At) {
			list = append(list, client.Message{ID: e.ID.Text(e.From), From: string(e.From), Body: e.Body.Read(), Hops: e.Hops})
		}
	}
	return list
}

func (m *Mail) outcomes(self string, after Cursor) []client.Outcome {
	list := []client.Outcome{}
	for _, o := range m.Outcomes {
		shown := client.Outcome{ID: o.ID.Text(identity.Name(self)), To: string(o.To), State: client.Failed}
		shown.Reason = [...]client.Reason{Unconfirmed: client.Unconfirmed, Expired: client.Expired, Unknown: client.Unknown}[o.Fate]
		if o.Fate == Delivered {
			shown.State = client.Delivered
		}
		if !after.Passed(o.At) {
			list = append(list, shown)
		}
	}
	return list
}

func TestEverySavedCursorGetsWhatTheFirstReleaseGaveIt(t *testing.T) {
	for name, view := range story.Nodes {
		m, keys := mailOf(name), keysOf(t, name)
		if damage := read(fileOf(name)).Damage; m.Doubt || damage != "" {
			t.Errorf("%s: doubt %v, damage %q", name, m.Doubt, damage)
		}
		for text, want := range view.Inbox {
			c, ok := ParseCursor(keys, Inbox, text)
			if got := m.inbox(c); ok != (text != "") || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: the inbox after %.20q has %d messages, want %d", name, text, len(got), len(want))
			}
			if _, ok := ParseCursor(keys, Outcomes, text); ok {
				t.Error("a cursor of the inbox passes for one of the outcomes")
			}
		}
		for text, want := range view.Outcomes {
			c, ok := ParseCursor(keys, Outcomes, text)
			if got := m.outcomes(name, c); ok != (text != "") || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: the outcomes after %.20q are\n%v, want\n%v", name, text, got, want)
			}
		}
	}
}

// expectLetters checks the shelter's letters against the clinic's verdicts.
func expectLetters(t *testing.T, shelter, clinic *Mail) {
	t.Helper()
	var taken, unsent []client.Message
	for _, l := range shelter.Letters {
		message := client.Message{ID: l.ID.Text(fixture.Shelter), From: fixture.Shelter, Body: l.Body.Read()}
		switch v := clinic.Streams[fixture.Shelter].Verdict(l.Place); {
		case l.GivenUp != (message.ID == story.Overdue) || l.Unconfirmed != l.GivenUp || l.Age <= 0 || l.Age > time.Minute:
			t.Errorf("%s: %+v", message.Body, l)
		case v == Taken:
			taken = append(taken, message)
		case v == Undecided && !l.GivenUp:
			unsent = append(unsent, message)
		}
	}
	if !reflect.DeepEqual(taken, story.Taken) || !reflect.DeepEqual(unsent, story.Unsent) {
		t.Errorf("taken %v, unsent %v", taken, unsent)
	}
}

func TestLettersInFlight(t *testing.T) {
	expectLetters(t, mailOf(fixture.Shelter), mailOf(fixture.Clinic))
}

func TestTimeSwitchedOffCountsOnlyByABelievableClock(t *testing.T) {
	for wall, want := range map[time.Time]time.Duration{story.Ended.Add(time.Hour): time.Hour, story.Ended.Add(-time.Hour): 0, time.Unix(1<<33, 0): 0} {
		if age := read(fileOf(fixture.Shelter)).Mail(fixture.Shelter, wall, true).Letters[0].Age; age.Truncate(time.Minute) != want {
			t.Errorf("at %v the age is %v, want %v", wall, age, want)
		}
	}
}

func TestAStartWithNoFriendLeavesDoubt(t *testing.T) {
	if s := read(fixture.File(fixture.DoubtFile)); !s.Doubt() || s.Damage != "" {
		t.Errorf("doubt %v, damage %q", s.Doubt(), s.Damage)
	}
}

func parcelsOf(c *Copy) (list []func() []byte) {
	for i := range c.Parcels() {
		list = append(list, func() []byte { return c.Parcel(i) })
	}
	return list
}

func fromCopies(t *testing.T, owner identity.Name, keys identity.Keys) *Mail {
	var f Facts
	for _, holder := range []string{fixture.Mast, fixture.Farm} {
		f.AddCopy(keys, parcelsOf(read(fileOf(holder)).Copies[owner]))
	}
	return f.Mail(owner, story.Ended, false)
}

func TestFriendsCopiesGiveTheSameMailToTheirOwnerAlone(t *testing.T) {
	clinic, shelter := fromCopies(t, fixture.Clinic, keysOf(t, fixture.Clinic)), fromCopies(t, fixture.Shelter, keysOf(t, fixture.Shelter))
	if !clinic.Doubt || !reflect.DeepEqual(clinic.inbox(Cursor{}), story.Nodes[fixture.Clinic].Inbox[""]) {
		t.Errorf("doubt %v, and %d entries", clinic.Doubt, len(clinic.Entries))
	}
	expectLetters(t, shelter, clinic)
	states := map[string]client.Outcome{}
	for _, o := range shelter.outcomes(fixture.Shelter, Cursor{}) {
		states[o.ID] = o
	}
	want := maps.Clone(story.Nodes[fixture.Shelter].Sent)
	maps.DeleteFunc(want, func(_ string, o client.Outcome) bool { return o.State == client.Pending })
	if !maps.Equal(states, want) {
		t.Errorf("got %v, want %v", states, want)
	}
	if m := fromCopies(t, fixture.Clinic, keysOf(t, fixture.Mast)); len(m.Entries)+len(m.Outcomes)+len(m.Streams) > 0 {
		t.Error("a friend can open the copy")
	}
}

func TestDamageIsNoticedAndYieldsOnlyWhatIsTrue(t *testing.T) {
	whole, want, random, noticed := fileOf(fixture.Clinic), story.Nodes[fixture.Clinic].Inbox[""], rand.New(rand.NewPCG(1, 2)), 0
	for page := range len(whole) / pageSize {
		for _, size := range []int{1, 64} {
			file, at := slices.Clone(whole), page*pageSize+random.IntN(256)
			for i := range size {
				file[at+i] ^= 0x55
			}
			s := read(file)
			got := s.Mail(fixture.Clinic, story.Ended, s.Damage == "").inbox(Cursor{})
			if s.Damage != "" {
				noticed++
			} else if !reflect.DeepEqual(got, want) {
				t.Errorf("damage at %d changed the inbox unnoticed", at)
			}
			for _, m := range got {
				if !slices.ContainsFunc(want, func(w client.Message) bool { return reflect.DeepEqual(m, w) }) {
					t.Errorf("damage at %d made up %s", at, m.ID)
				}
			}
		}
	}
	if noticed == 0 || read(whole[:len(whole)/8]).Damage == "" || read(nil).Damage == "" {
		t.Error("damage is not noticed")
	}
}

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
		f := Facts{entries: map[Position]Entry{{first, 1}: {At: Position{first, 1}, From: "a", place: Position{7, 1}}}}
		for _, rec := range []Record{took, c.other} {
			if err := f.Add(rec, true); err != nil {
				t.Fatal(name, err)
			}
		}
		m := f.Mail("b", story.Ended, false)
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

func FuzzFile(f *testing.F) {
	f.Add(uint32(2*pageSize+10), []byte{0xff, 0xff})
	whole := fileOf(fixture.Shelter)
	f.Fuzz(func(_ *testing.T, at uint32, patch []byte) {
		file := slices.Clone(whole)
		copy(file[int(at)%len(file):], patch)
		read(file).Mail(fixture.Shelter, story.Ended, false).inbox(Cursor{})
	})
}

func FuzzRecord(f *testing.F) {
	kinds := map[string]bool{}
	for _, name := range fixture.Names {
		Walk(bytes.NewReader(fileOf(name)), int64(len(fileOf(name))), func(rec Record) {
			if kind := rec.Key[:min(2, len(rec.Key))]; !kinds[kind] && len(rec.Value) < 1000 {
				kinds[kind] = true
				f.Add(rec.Key, slices.Clone(rec.Value))
			}
		})
	}
	f.Fuzz(func(_ *testing.T, key string, value []byte) {
		s, rec := &Store{Copies: map[identity.Name]*Copy{}}, Record{key, value, func() []byte { return value }}
		_, _ = s.Add(rec, true), s.addCopy(rec, true)
		s.Mail(fixture.Clinic, story.Ended, true).inbox(Cursor{})
	})
}

func FuzzEncodings(f *testing.F) {
	f.Add(Through(Position{5, 9}).Append(nil))
	f.Add(read(fileOf(fixture.Mast)).Copies[fixture.Shelter].Parcel(0))
	f.Fuzz(func(t *testing.T, b []byte) {
		decodeCursor(Inbox, b)
		decodeCursor(Outcomes, b)
		openParcel(identity.Seed{}, b)
		ReadStreams(wire.NewReader(b)).Verdict(Position{1, 1})
		encoded := ReadCursor(wire.NewReader(b)).Append(nil)
		if again := ReadCursor(wire.NewReader(encoded)).Append(nil); !bytes.Equal(again, encoded) {
			t.Errorf("%x becomes %x", encoded, again)
		}
	})
}

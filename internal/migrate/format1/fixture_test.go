package format1_test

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
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/migrate/format1"
)

const pageSize = 4096

var story = fixture.Format1.Read()

func fileOf(name string) []byte { return fixture.Format1.File(name + "/data/" + format1.FileName) }

func read(file []byte) *format1.Store { return format1.Read(bytes.NewReader(file), int64(len(file))) }

func mailOf(name string) *format1.Mail {
	return read(fileOf(name)).Mail(identity.Name(name), story.Ended, true)
}

func keysOf(t testing.TB, name string) identity.Keys {
	dir := t.TempDir()
	if err := fixture.Format1.Unpack(dir); err != nil {
		t.Fatal(err)
	}
	n, err := folder.Load(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return identity.NewKeys(n.Seed)
}

func inbox(m *format1.Mail, after format1.Cursor) []client.Message {
	list := []client.Message{}
	for _, e := range m.Entries {
		if !after.Passed(e.At) {
			list = append(list, client.Message{ID: e.ID.Text(e.From), From: string(e.From), Body: e.Body.Read(), Hops: e.Hops})
		}
	}
	return list
}

func outcomes(m *format1.Mail, self string, after format1.Cursor) []client.Outcome {
	list := []client.Outcome{}
	for _, o := range m.Outcomes {
		shown := client.Outcome{ID: o.ID.Text(identity.Name(self)), To: string(o.To), State: client.Failed}
		shown.Reason = [...]client.Reason{format1.Unconfirmed: client.Unconfirmed, format1.Expired: client.Expired, format1.Unknown: client.Unknown}[o.Fate]
		if o.Fate == format1.Delivered {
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
			c, ok := format1.ParseCursor(keys, format1.Inbox, text)
			if got := inbox(m, c); ok != (text != "") || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: the inbox after %.20q has %d messages, want %d", name, text, len(got), len(want))
			}
			if _, ok := format1.ParseCursor(keys, format1.Outcomes, text); ok {
				t.Error("a cursor of the inbox passes for one of the outcomes")
			}
		}
		for text, want := range view.Outcomes {
			c, ok := format1.ParseCursor(keys, format1.Outcomes, text)
			if got := outcomes(m, name, c); ok != (text != "") || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: the outcomes after %.20q are\n%v, want\n%v", name, text, got, want)
			}
		}
	}
}

// expectLetters checks the shelter's letters against the clinic's verdicts.
func expectLetters(t *testing.T, shelter, clinic *format1.Mail) {
	t.Helper()
	var taken, unsent []client.Message
	for _, l := range shelter.Letters {
		message := client.Message{ID: l.ID.Text(fixture.Shelter), From: fixture.Shelter, Body: l.Body.Read()}
		switch v := clinic.Streams[fixture.Shelter].Verdict(l.Place); {
		case l.GivenUp != (message.ID == story.Overdue) || l.Unconfirmed != l.GivenUp || l.Age <= 0 || l.Age > time.Minute:
			t.Errorf("%s: %+v", message.Body, l)
		case v == format1.Taken:
			taken = append(taken, message)
		case v == format1.Undecided && !l.GivenUp:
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

func TestAStartWithNoFriendLeavesDoubtOnlyOnADiskThatWasBehind(t *testing.T) {
	s := read(fixture.Format1.File(fixture.DoubtFile))
	if s.Doubt() || s.Damage != "" {
		t.Errorf("doubt %v, damage %q", s.Doubt(), s.Damage)
	}
	if s := read(fixture.Format1.File(fixture.WipedFile)); !s.Doubt() || s.Damage == "" || s.Damaged {
		t.Errorf("after a wipe: doubt %v, damage %q", s.Doubt(), s.Damage)
	}
}

func parcelsOf(c *format1.Copy) (list []func() []byte) {
	for i := range c.Parcels() {
		list = append(list, func() []byte { return c.Parcel(i) })
	}
	return list
}

func fromCopies(t *testing.T, owner identity.Name, keys identity.Keys) *format1.Mail {
	var f format1.Facts
	for _, holder := range []string{fixture.Mast, fixture.Farm} {
		f.AddCopy(keys, parcelsOf(read(fileOf(holder)).Copies[owner]))
	}
	return f.Mail(owner, story.Ended, false)
}

func TestFriendsCopiesGiveTheSameMailToTheirOwnerAlone(t *testing.T) {
	clinic, shelter := fromCopies(t, fixture.Clinic, keysOf(t, fixture.Clinic)), fromCopies(t, fixture.Shelter, keysOf(t, fixture.Shelter))
	if !clinic.Doubt || !reflect.DeepEqual(inbox(clinic, format1.Cursor{}), story.Nodes[fixture.Clinic].Inbox[""]) {
		t.Errorf("doubt %v, and %d entries", clinic.Doubt, len(clinic.Entries))
	}
	expectLetters(t, shelter, clinic)
	states := map[string]client.Outcome{}
	for _, o := range outcomes(shelter, fixture.Shelter, format1.Cursor{}) {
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
			got := inbox(s.Mail(fixture.Clinic, story.Ended, s.Damage == ""), format1.Cursor{})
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

func FuzzFile(f *testing.F) {
	f.Add(uint32(2*pageSize+10), []byte{0xff, 0xff})
	whole := fileOf(fixture.Shelter)
	f.Fuzz(func(_ *testing.T, at uint32, patch []byte) {
		file := slices.Clone(whole)
		copy(file[int(at)%len(file):], patch)
		inbox(read(file).Mail(fixture.Shelter, story.Ended, false), format1.Cursor{})
	})
}

func FuzzRecord(f *testing.F) {
	kinds := map[string]bool{}
	for _, name := range fixture.Names {
		format1.Walk(bytes.NewReader(fileOf(name)), int64(len(fileOf(name))), func(rec format1.Record) {
			if kind := rec.Key[:min(2, len(rec.Key))]; !kinds[kind] && len(rec.Value) < 1000 {
				kinds[kind] = true
				f.Add(rec.Key, slices.Clone(rec.Value))
			}
		})
	}
	f.Fuzz(func(_ *testing.T, key string, value []byte) {
		var f format1.Facts
		_ = f.Add(format1.Record{Key: key, Value: value, Source: bytes.NewReader(value)}, true)
		inbox(f.Mail(fixture.Clinic, story.Ended, true), format1.Cursor{})
	})
}

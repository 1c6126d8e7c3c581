package pins

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/logtest"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

type keys map[identity.Name]post.KeyHint

func (k keys) KeyOf(name identity.Name) (post.KeyHint, bool) { return k[name], k[name] != 0 }

type user struct{ *Set }

func (user) Open(time.Duration)                  {}
func (user) Advance(time.Duration) time.Duration { return wire.Never }

func TestTheLatestPinOutlastsTrimsAndALostDisk(t *testing.T) {
	var s *Set
	office := keys{"smith": 1, "jones": 2}
	w := logtest.New(func(w *logtest.World) logtest.User { s = New(w.Log, office); return user{s} })
	s.Write(w.Now, "smith")
	s.Write(w.Now, "jones")
	if office["smith"] = 3; !s.Lacks("smith") || s.Lacks("jones") || s.Lacks("nobody") {
		t.Fatal("only a name with another key lacks its pin")
	}
	s.Write(w.Now, "smith")
	for range 300 { // records of no user, which trims drop
		w.Log.Append(w.Now, append([]byte{kindPin + 1}, make([]byte, 32<<10)...))
		w.Wait(time.Second)
	}
	if first, _ := w.Own.Span(disk.Own); first < 100 {
		t.Fatal("the log was not trimmed")
	}
	w.Blackout()
	w.Boot(&disk.Memory{}, disk.Origin{})
	w.Wait(time.Minute)
	for name, want := range office {
		if got, _ := s.Of(name.ID()); got != want || !w.Log.Open() {
			t.Errorf("%s is pinned to %d", name, got)
		}
	}
}

func FuzzRecord(f *testing.F) {
	f.Add([]byte{kindPin, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
	f.Add([]byte{kindBriefPin, 10, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return
		}
		s, again := &Set{byID: map[wire.ID]pin{}}, &Set{byID: map[wire.ID]pin{}}
		s.Replay(maillog.Record{Data: data})
		for id, p := range s.byID {
			if again.Replay(maillog.Record{Data: s.Carry(maillog.Record{Data: data})}); again.byID[id] != p {
				t.Errorf("%v became %v", s.byID, again.byID)
			}
		}
	})
}

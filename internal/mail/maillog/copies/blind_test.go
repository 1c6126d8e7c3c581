package copies_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/logtest"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/wire"
)

type idleUser struct{}

func (idleUser) Replay(maillog.Record)               {}
func (idleUser) Open(time.Duration)                  {}
func (idleUser) Advance(time.Duration) time.Duration { return wire.Never }

func newWorld() *logtest.World {
	return logtest.New(func(*logtest.World) logtest.User { return idleUser{} })
}

func TestACatchUpAmongSteadyFriendsIsNotBlind(t *testing.T) {
	w := newWorld()
	for range 2 {
		w.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is lost"})
		if w.Boot(w.Own.Memory, disk.Origin{}); !w.Log.Open() || w.Log.Term() == 0 || w.Log.Past.Blind() != 0 {
			t.Fatalf("term %d is blind since %d", w.Log.Term(), w.Log.Past.Blind())
		}
	}
}

func TestADepartureOfTheEarlierReleaseCostsOneBlindCatchUp(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := newWorld()
		w.Log.Copier.ListADeparture()
		if w.Wait(time.Second); lost {
			w.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is lost"})
		} else {
			w.Boot(w.Own.Memory, disk.Origin{})
		}
		term := w.Log.Term()
		w.Boot(w.Own.Memory, disk.Origin{})
		if l := w.Log; !l.Open() || term == 0 || l.Term() != term || l.Past.Blind() != term || l.Era() != 0 {
			t.Errorf("after term %d, term %d of era %d is blind since %d", term, l.Term(), l.Era(), l.Past.Blind())
		}
		if w.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is lost"}); w.Log.Past.Blind() != term {
			t.Errorf("a further catch-up is blind since %d, and not %d", w.Log.Past.Blind(), term)
		}
	}
}

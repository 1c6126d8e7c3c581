package link

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

type modem int // its rate

func (m modem) Transport() Transport { return Transport{MTU: 255, Overhead: 12, BitPerS: int(m)} }
func (modem) String() string         { return "modem" }

func TestARadiosNewOptionsReplaceTheOld(t *testing.T) {
	l := newPair(1).ends[0].At(0)
	l.address = modem(1200)
	l.Configure(0, modem(2400), 0)
	if l.SetSpares(0, nil); len(l.addresses()) != 1 || l.Address() != modem(2400) {
		t.Errorf("it dials %#v", l.addresses())
	}
}

func TestWhatIsOverheardOnAChannelBlamesNoFriend(t *testing.T) {
	e := newPair(1).ends[0]
	l := e.At(0)
	e.Receive(0, 0, modem(1200), []byte("\x82 another station's beacon"))
	e.Receive(0, 0, modem(1200), append(wire.AppendID([]byte{version | kindDial}, l.ID), make([]byte, 100)...))
	if l.Trouble() != "" || l.OtherKey(time.Second) {
		t.Errorf("the trouble is %q; another key: %v", l.Trouble(), l.OtherKey(time.Second))
	}
}

func TestALinkLeavesARadioThatIsNoLongerListed(t *testing.T) {
	for _, instead := range []Endpoint{nil, place{port: 9}} {
		p := settledPair(1, 10*ms, 0)
		l := p.ends[0].At(0)
		l.Configure(p.now, modem(1200), 0)
		l.SetSpares(p.now, nil)
		l.address = modem(1200)
		l.Configure(p.now, instead, 0)
		if l.SetSpares(p.now, nil); l.Address() != instead {
			t.Errorf("it is at %#v", l.Address())
		}
		p.run(time.Minute)
	}
}

func TestALeafsTimersDoNotSleepForMinutesAfterItsMastWasBusy(t *testing.T) {
	const sessions, busyFor = 10, 20 * time.Minute
	e := newPair(1).ends[0]
	m := e.mediumOf(modem(2400))
	for now := time.Duration(0); now < busyFor; now += time.Second {
		frame := make([]byte, 200)
		frame[0], frame[1], frame[2] = shortMask, byte(now/time.Second%sessions), byte(now/time.Second/sessions)
		e.overhear(now, m, frame)
	}
	if wait := m.wait(busyFor); m.stations() <= sessions || wait < time.Minute || wait > 3*time.Minute {
		t.Errorf("it counts %d stations, and its timers add %s", m.stations(), wait)
	}
}

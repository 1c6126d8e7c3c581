package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

// spell keeps a node's three links busy with quick news. Once that has gone on for a while,
// it counts the moments at which the node sends adverts, on the beat and off it. Those that ride on an answer cost no datagram, and are left out.
func spell(waited, length time.Duration) (on, off int) {
	const landmark, largeTable = wire.ID(1), 300
	n := newNetwork(4, [3]int{0, 1, 8000}, [3]int{0, 2, 8000}, [3]int{0, 3, 8000})
	hub := n.stations[0]
	for i := range wire.ID(largeTable) { // so that ticks are rare
		hub.Fields.Hold(n.now, 2*i+3, field.Top)
	}
	batches := 0
	n.sending = func(s *station, datagram []byte) {
		if b, adverts := s.Links.Cargo(datagram).(batch); s == hub && adverts && !b.rides {
			batches++
		}
	}
	from := n.now + 4*longBurst*beat
	for n.now < from+length {
		now, before := n.now, batches
		if now >= from-longBurst*beat { // the lag begins late in the spell
			n.waited = waited
		}
		if now%(50*time.Millisecond) == 0 {
			n.send(1, 0) // it takes arrivals to notice lag
			hub.Fields.Hold(now, landmark, field.Top-field.Level(n.dice.IntN(100))*field.Neper)
		}
		switch n.run(time.Millisecond); {
		case now < from || batches == before:
		case now%beat == 0:
			on++
		default:
			off++
		}
	}
	return on, off
}

func TestUnderLagALongSpellGoesOnOneBeatForAllLinks(t *testing.T) {
	const seconds, ticks = 30, 10
	if on, off := spell(3*time.Millisecond, seconds*time.Second); on < seconds*2/3 || on > seconds || off > ticks {
		t.Errorf("under lag, batches left %d times on the beat and %d times off it", on, off)
	}
	if on, off := spell(0, seconds*time.Second); on+off < 3*seconds {
		t.Errorf("with no lag, batches left only %d times", on+off)
	}
}

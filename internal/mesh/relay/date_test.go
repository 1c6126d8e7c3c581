package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

func TestADateCrossesBetweenAnyTwoClocks(t *testing.T) {
	clocks := []time.Duration{time.Second, dateRound - time.Millisecond, dateRound, dateRound + time.Minute, 10_000 * time.Hour}
	for _, theirs := range clocks {
		for _, ours := range clocks {
			for _, age := range []time.Duration{-3 * time.Millisecond, 0, time.Minute, 2 * time.Hour} {
				sent, got := Packet{MadeAt: theirs - age}, Packet{}
				got.readOptions(wire.NewReader(wire.AppendBytes(nil, sent.appendOptions(nil))))
				if got.redate(ours, theirs-ours, true); got.MadeAt != ours-age {
					t.Errorf("from %s to %s, %s became %s", theirs, ours, age, ours-got.MadeAt)
				}
				if got.redate(ours, 0, false); got.MadeAt != 0 {
					t.Error("it kept a date by an unknown clock")
				}
			}
		}
	}
}

func TestADateNeverOverfillsAParcel(t *testing.T) {
	full := Packet{Payload: make([]byte, MaxPayload)}
	for size := MaxPayload - 2*dateSize; size <= MaxPayload; size++ {
		if p := (Packet{MadeAt: time.Hour, Payload: full.Payload[:size]}); p.plainSize() > full.plainSize() || len(p.appendOptions(nil)) != p.plainSize()-maxEnvelope-size {
			t.Errorf("%d bytes take %d", size, p.plainSize())
		}
	}
}

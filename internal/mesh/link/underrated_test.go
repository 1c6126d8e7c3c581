package link_test

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

func TestARateThatIsFarTooLowIsReported(t *testing.T) {
	for _, c := range []struct {
		told     int
		wire     float64
		reported bool
	}{{54, 54_000, true}, {250, 2000, true}, {54, 54, false}, {250, 330, false}, {1000, 250, false}, {20_000, 20_000, false}} {
		for seed := range uint64(6) {
			s := newStar(seed, 1, radio.Conditions{Delay: time.Duration(1+40*seed) * ms, KbitPerS: c.wire, Jitter: time.Duration(seed) * ms}, c.told)
			s.join(t, 10*time.Second)
			hub := s.stations[0]
			for range 60 {
				hub.offer(0, link.Parcel{Bytes: make([]byte, 1100)})
			}
			s.run(time.Minute)
			if trouble := hub.At(0).Trouble(); strings.Contains(trouble, "kbit_s") != c.reported {
				t.Errorf("%+v, seed %d: the trouble is %q", c, seed, trouble)
			}
			if hub.At(0).Configure(s.now, address(1), 0); hub.At(0).Trouble() != "" {
				t.Errorf("%+v, seed %d: the trouble outlasts the setting", c, seed)
			}
		}
	}
}

package thin

import (
	"testing"
	"time"
)

// With any two keepers a text takes 26 frames, and a file crosses the channel five times.
func TestOnASharedChannelEachEndKeepsACopyForTheOther(t *testing.T) {
	s := street{nodes: 8, kbitPerS: 5.5, ideal: true}
	for seed := range uint64(3) {
		if r := s.play(t, "text", seed, 20*time.Minute, 30*time.Minute); r.Air.All().Frames > 20 {
			t.Errorf("seed %d: %s", seed, r.Text)
		}
		if r := s.play(t, "load-1", seed, 10*time.Minute, 30*time.Minute); float64(r.Air.All().Bytes) > 2230*r.Units {
			t.Errorf("seed %d: %s", seed, r.Text)
		}
		if r := s.play(t, "file", seed, 20*time.Minute, 30*time.Minute); r.Air.All().Bytes > 5*fileBytes {
			t.Errorf("seed %d: %s", seed, r.Text)
		}
	}
}

package mail

import (
	"testing"
	"time"
)

// BenchmarkMessage is all the work for one small message, at both ends and their keepers, in bursts of 50.
func BenchmarkMessage(b *testing.B) {
	w := newWorld(b, 1, 4, clique(4)...)
	from, to := w.nodes[0], w.nodes[1]
	for i := 1; b.Loop(); i++ {
		if m := from.offer(to, Offer{Body: make([]byte, 300)}); m.err != nil {
			b.Fatal(m.err)
		}
		if i%50 == 0 {
			w.run(200 * ms)
			to.read, from.outcomes = nil, nil
		}
	}
}

func BenchmarkIdleAdvance(b *testing.B) {
	w := newWorld(b, 1, 4, clique(4)...)
	for b.Loop() {
		w.nodes[0].box.Advance(time.Hour)
	}
}

package relay

import (
	"testing"
	"time"
)

func FuzzEscort(f *testing.F) {
	r, _ := testRelay()
	f.Add(r.Entrust(0, r.Links.At(0), &Packet{Kind: Signal, FromAnchors: Anchors{7}, To: Address{2, Anchors{3, 5}}, Payload: []byte("xy"), Head: 1}))
	f.Fuzz(func(t *testing.T, signal []byte) {
		r, _ := testRelay()
		friend := r.Links.At(0).ID
		r.Escort(0, friend, signal)
		for _, p := range r.stranded {
			if p.From != friend || p.Kind != Signal || readOne(new(phrases), parcelOf(p), 1) == nil {
				t.Fatalf("it would send on %+v", p)
			}
		}
		if r.Advance(time.Minute); r.Held() != 0 {
			t.Fatal("a packet with no route is still held")
		}
	})
}

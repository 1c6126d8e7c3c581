package link_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

// A busy link empties itself now and then to measure its delay. A keeper replies to every copy, so no answer comes bare.
func TestALinkWhoseEveryAnswerRidesOnAReplyKeepsItsRate(t *testing.T) {
	const parcels, gap = 6000, 2 * ms
	for _, told := range []int{0, 10_000} {
		s := newStar(1, 1, radio.Conditions{Delay: 15 * ms, KbitPerS: 10_000}, told)
		s.join(t, 10*time.Second)
		hub, friend, replies := s.stations[0], s.stations[1], 0
		reply := func() bool {
			for ; replies < len(friend.got); replies++ {
				friend.offer(0, link.Parcel{Bytes: make([]byte, 60)})
			}
			return false
		}
		for range parcels {
			hub.offer(0, link.Parcel{Bytes: make([]byte, 1000), Answered: true})
			s.runUntil(gap, reply)
		}
		if s.runUntil(time.Second, reply); len(friend.got) < parcels {
			t.Errorf("told %d kbit/s: %d of %d parcels have crossed", told, len(friend.got), parcels)
		}
	}
}

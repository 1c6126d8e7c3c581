package link_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

func (s *star) packets() (sum uint64) {
	for _, st := range s.stations {
		for _, w := range st.wires {
			sum += w.Counters.Packets
		}
	}
	return sum
}

func joined(t *testing.T, seed uint64, friends int, c radio.Conditions) *star {
	s := newStar(seed, friends, c, int(c.KbitPerS))
	s.join(t, 30*time.Second)
	s.run(10 * time.Second)
	return s
}

// converse has the hub ask, and its friend reply after a sync. It returns the longest that this took.
func (s *star) converse(t *testing.T, times int, sync time.Duration) (longest time.Duration) {
	hub, friend, parcel := s.stations[0], s.stations[1], link.Parcel{Bytes: make([]byte, 100), Answered: true}
	for range times {
		began, asked, told := s.now, len(friend.got), len(hub.got)
		hub.offer(0, parcel)
		s.runUntil(10*time.Second, func() bool { return len(friend.got) > asked })
		s.run(sync)
		friend.offer(0, parcel)
		if !s.runUntil(10*time.Second, func() bool { return len(hub.got) > told }) {
			t.Fatal("no reply came")
		}
		longest = max(longest, s.now-began)
		s.run(300 * ms)
	}
	return longest
}

func TestAQuestionAndItsReplyAreTwoPackets(t *testing.T) {
	s := joined(t, 1, 1, radio.Conditions{Delay: 8 * ms, KbitPerS: 1000})
	before := s.packets()
	s.converse(t, 100, 5*ms)
	if packets := s.packets() - before; packets > 202 {
		t.Errorf("%d packets", packets)
	}
}

func TestAReplyFromASlowDiskCarriesTheAcknowledgementToo(t *testing.T) {
	s := joined(t, 1, 1, radio.Conditions{Delay: 8 * ms, KbitPerS: 1000})
	s.converse(t, 10, 80*ms)
	before := s.packets()
	s.converse(t, 100, 80*ms)
	if packets := s.packets() - before; packets > 202 {
		t.Errorf("%d packets", packets)
	}
}

func TestALostReplyIsSoonSentAgain(t *testing.T) {
	for seed := range uint64(10) {
		s := joined(t, seed, 1, radio.Conditions{Delay: 8 * ms, KbitPerS: 1000, Loss: 0.04})
		if longest := s.converse(t, 200, 5*ms); longest > 200*ms {
			t.Errorf("seed %d: one took %s", seed, longest)
		}
	}
}

func TestNoAlarmWaitsForRepliesThatComeLate(t *testing.T) {
	for _, sync := range []time.Duration{50 * ms, 200 * ms} {
		s := joined(t, 1, 1, radio.Conditions{Delay: 8 * ms, KbitPerS: 1000})
		s.converse(t, 20, sync)
		before := s.stations[0].alarms + s.stations[1].alarms
		s.converse(t, 100, sync)
		if alarms := s.stations[0].alarms + s.stations[1].alarms - before; alarms > 0 {
			t.Errorf("%d alarms with syncs of %s", alarms, sync)
		}
	}
}

func TestAcknowledgementsRideOnABusyThinLink(t *testing.T) {
	s := joined(t, 1, 1, radio.Conditions{Delay: 8 * ms, KbitPerS: 40})
	before, began := s.packets(), s.now
	s.exchange(t, time.Minute, slices.Repeat([]int{200, 600, 150, 90}, 50)...)
	if packets := s.packets() - before; packets > 440 {
		t.Errorf("400 parcels took %d packets and %s", packets, s.now-began)
	}
}

func TestEachLazyParcelHasOneTrueFateAndFewAnswers(t *testing.T) {
	for seed := range uint64(10) {
		s := joined(t, seed, 1, radio.Conditions{Delay: 8 * ms, KbitPerS: 1000, Loss: 0.03, Reorder: 0.02, Hold: 600 * ms})
		hub, friend, before := s.stations[0], s.stations[1], s.packets()
		for i := range 250 {
			hub.offer(0, link.Parcel{Bytes: []byte{byte(i)}, Lazy: true, Owner: i})
			s.run(300 * ms)
		}
		s.run(10 * time.Second)
		got := slices.Concat(friend.got...)
		fates := slices.Sorted(slices.Values(slices.Concat(hub.acknowledged, hub.lost)))
		if packets := s.packets() - before; !slices.IsSorted(got) || len(fates) != 250 || len(slices.Compact(fates)) != 250 || packets > 320 || len(hub.lost) > 25 {
			t.Fatalf("seed %d: %d fates and %d losses in %d packets; these came: %v", seed, len(fates), len(hub.lost), packets, got)
		}
		for _, i := range hub.acknowledged {
			if !slices.Contains(got, byte(i)) {
				t.Errorf("seed %d: parcel %d was acknowledged, and not delivered", seed, i)
			}
		}
	}
}

func TestANodeThatIsAwakeAnywayNeedsFewAlarms(t *testing.T) {
	s := joined(t, 1, 10, radio.Conditions{Delay: 8 * ms, KbitPerS: 250})
	hub := s.stations[0]
	before := hub.alarms
	for range 500 {
		hub.offer(0, link.Parcel{Bytes: make([]byte, 500)})
		s.run(400 * ms)
	}
	if alarms := hub.alarms - before; alarms > 0 {
		t.Errorf("%d alarms", alarms)
	}
}

func TestASilentLinkSetsFewAlarms(t *testing.T) {
	s := joined(t, 1, 1, radio.Conditions{Delay: 8 * ms, KbitPerS: 250})
	hub := s.stations[0]
	hub.wires[1].Cut = true
	alarms, packets := hub.alarms, hub.wires[1].Counters.Packets
	s.chat(20*time.Second, time.Second)
	if alarms, packets := hub.alarms-alarms, hub.wires[1].Counters.Packets-packets; alarms > int(packets) {
		t.Errorf("%d alarms for %d packets", alarms, packets)
	}
}

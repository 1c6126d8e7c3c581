package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

// drifting is a line of three, whose first node moves a field a little in each second. That is routine news for the others.
// It returns the causes of what the third sends, and how far the second is then behind on the third's level.
func drifting(seconds int, each func(*network)) (causes map[string]int, behind field.Level) {
	const landmark, largeTable = wire.ID(1), 300
	n := newNetwork(3, [3]int{0, 1, 8000}, [3]int{1, 2, 8000})
	n.loss = 0
	level := field.Top - field.Level(seconds)*field.Neper
	for i := range wire.ID(largeTable) {
		n.stations[0].Fields.Hold(n.now, 2*i+landmark, level)
	}
	n.run(30 * time.Second)
	second, third := n.stations[1], n.stations[2]
	causes = map[string]int{}
	n.sending = func(s *station, datagram []byte) {
		if cause, _ := s.Cause(datagram); s == third {
			causes[cause]++
		}
	}
	for range seconds {
		level += field.Neper
		n.stations[0].Fields.Hold(n.now, landmark, level)
		each(n)
		n.run(time.Second)
	}
	return causes, third.Fields.Level(landmark) - second.Fields.FriendLevel(landmark, 1)
}

func TestRoutineNewsRidesOnAnswers(t *testing.T) {
	const seconds = 60
	causes, behind := drifting(seconds, func(n *network) { n.send(1, 2) })
	if told := causes["ack or ping with adverts"]; told < seconds/10 || told+causes["ack: mail"] != seconds || len(causes) != 2 || behind > 8*field.Neper {
		t.Errorf("%d letters were answered by %v, and the friend is %.0f nepers behind", seconds, causes, behind.Nepers())
	}
}

func TestAnUrgentBatchIsAnsweredOnlyIfNoOtherFriendWouldBringIt(t *testing.T) {
	n := newNetwork(4, [3]int{0, 1, 8000}, [3]int{0, 2, 8000}, [3]int{1, 2, 8000}, [3]int{0, 3, 8000})
	n.run(10 * time.Second)
	hub := n.stations[0]
	n.loss = 0
	for friend := range hub.ports {
		n.send(1+friend, 0)
	}
	n.run(provenFor / 2)
	lazy := map[int]bool{}
	hub.Fields.Hold(n.now, 2, field.Top/2)
	for slot := range hub.ports {
		parcel, _ := hub.nextAdverts(n.now, slot)
		if b, _ := parcel.Owner.(batch); b.haste&field.Urgent == 0 {
			t.Fatalf("slot %d has %+v", slot, parcel)
		}
		lazy[slot] = parcel.Lazy
	}
	if !lazy[0] || !lazy[1] || lazy[2] {
		t.Errorf("by slot, the lazy ones are %v, and only the last is outside the triangle", lazy)
	}
	if hub.dispensable(n.now+provenFor, hub.Links.At(0), field.Urgent) {
		t.Error("a quiet link would not be tested")
	}
	if hub.dispensable(n.now, hub.Links.At(0), field.Urgent|field.Sole) {
		t.Error("a request for an epoch would not be answered")
	}
}

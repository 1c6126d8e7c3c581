package directory

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/field"
	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

func rollOf(landmark, node wire.ID) *relay.Packet {
	return &relay.Packet{Payload: message{verb: verbRoll, subject: landmark, record: wire.AppendID(nil, node)}.encode()}
}

func TestAQueueOnItsWayBackDoesNotSpoilARoll(t *testing.T) {
	d := testHome(new([]Record))
	d.Near(0, 100)
	answer := rollOf(9, 100)
	answer.Congested = true
	if d.Receive(0, answer); !d.Near(0, 100) {
		t.Error("the name is not near")
	}
}

func TestTheRollIsCalledAgainSoonAndThenSeldom(t *testing.T) {
	d := testHome(new([]Record))
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		if d.Near(now, 100); now == time.Second && d.roll.calls < 3 || d.roll.calls > 8 {
			t.Fatalf("%d calls in %v", d.roll.calls, now)
		}
	}
}

// The town has 30 landmarks, a neper apart. Ten more lie beyond a bridge.
func TestTheRollSpreadsThroughALargeTownAndStopsAtItsBridge(t *testing.T) {
	d := testHome(new([]Record))
	for i := range 40 {
		d.landmarks = append(d.landmarks, wire.ID(101+2*i))
		d.relay.Fields.Hold(0, d.landmarks[i], field.Top-field.Level(1+i+i/30*10)*field.Neper)
	}
	d.Near(0, 100)
	var called []wire.ID
	for range 6 {
		for _, landmark := range d.toCall() {
			called = append(called, landmark)
			d.Receive(0, rollOf(landmark, landmark+1))
		}
	}
	if !slices.Equal(called, d.landmarks[:30]) {
		t.Errorf("it called %v", called)
	}
}

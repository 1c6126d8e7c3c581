package post

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

func TestASilenceBehindAFullRadioCausesNoLookUpAtFirst(t *testing.T) {
	for limit, want := range map[field.Limit]int{{}: 1, {Thin: 12}: 1, {Thin: 4, Load: 1}: 1, {Thin: 12, Load: 1}: rationedAfter} {
		home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
		home.seal(clinic, "hello", false)
		const anchor = 1
		p := home.peers.get(clinic.id)
		home.relay.Fields.Hold(0, anchor, 1)
		p.address, p.noticed = relay.Address{ID: clinic.id + 2, Anchors: relay.Anchors{anchor}}, noticed{limit, time.Hour}
		silences := 0
		for ; p.doubtAt != time.Minute && silences < 10; silences++ {
			home.Unanswered(time.Minute, clinic.self.Certificate.Name)
		}
		if silences != want {
			t.Errorf("with the limit %+v it looks the name up after %d silences", limit, silences)
		}
	}
}

func TestAnAbsentNameIsTriedOnceSoonAfterAHeal(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic").self.Certificate
	regain := func(now time.Duration, from, to wire.ID) {
		for n := from; n < to; n++ {
			home.relay.Fields.Hold(now, n<<32|1, field.Top)
		}
		home.Directory.Advance(now)
	}
	regain(0, 1, 100)
	const healAt = time.Minute
	id := clinic.Name.ID()
	home.Found(healAt-time.Second, directory.Finding{Address: relay.Address{ID: id, Anchors: relay.Anchors{1<<32 | 1}}, Record: directory.Record{Certificate: clinic}, Absent: true})
	home.Unanswered(healAt-time.Second, clinic.Name)
	home.Directory.Receive(healAt-time.Second, &relay.Packet{To: relay.Address{ID: home.id}, Payload: absenceOf(id)})
	regain(healAt, 100, 200)
	var tries []time.Duration
	for now := healAt; now < healAt+10*time.Second; now += time.Second {
		if _, ok := home.Locate(now, clinic.Name); ok {
			tries = append(tries, now-healAt)
			home.Unanswered(now, clinic.Name)
		}
	}
	if len(tries) != 1 || tries[0] > 3*time.Second {
		t.Errorf("it was tried after %v", tries)
	}
}

// absenceOf is a landmark's word that no anchor lists a node.
func absenceOf(id wire.ID) []byte {
	const found, absence = 11, 8
	return relay.Anchors{}.Append(append(wire.AppendID([]byte{found}, id), absence))
}

package post

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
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

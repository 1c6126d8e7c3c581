package directory

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
)

func TestAMemberIsStruckOffAtTheSecondCallAndListedAgainAtTheFirst(t *testing.T) {
	d := newDesk()
	d.relay.Fields.Hold(0, clinicID, field.Top)
	d.hear(clinicID, message{verb: verbHello, body: recordOf(clinic, clinic.Keys, FirstEra)})
	for i, call := range []struct {
		level  field.Level
		listed bool
	}{{field.None, true}, {field.Top, true}, {field.None, true}, {field.None, false}, {field.Top, true}} {
		now := time.Duration(i+1) * rollGap
		d.relay.Fields.Hold(now, clinicID, call.level)
		d.book.roll.callRoll(now)
		if l, _, _ := d.book.page(d.relay.Landmark).latest(clinicID); l.present() != call.listed {
			t.Errorf("after call %d its listing is %d", i+1, l)
		}
	}
}

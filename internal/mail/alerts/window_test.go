package alerts

import (
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

func TestOnlyAnUrgentAlertThatIsUnderWayGetsSlotsBeyondItsOwnWhenAllAreTaken(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		s, a := &Sender{slots: sharedSlots}, &alert{Alert: mail.Alert{Urgent: urgent}, size: fewNames, slots: map[int]slot{}}
		for i := range ownSlots {
			a.slots[i] = slot{}
		}
		underWay := s.hasSlot(a)
		if a.ended.Place++; underWay != urgent || s.hasSlot(a) {
			t.Errorf("urgent %v: under way it gets one: %v; once it has ended: %v", urgent, underWay, s.hasSlot(a))
		}
	}
}

package people

import (
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

func TestAPersonsNoteAsksForRoomLikeTheOwners(t *testing.T) {
	l := label{tray: 7, key: 1}
	if stored := l.on(mail.Note{Key: l.key, Spare: true, Patient: true}); labelOf(stored) != l || !stored.Spare || !stored.Patient {
		t.Errorf("it is stored as %+v", stored)
	}
}

package flow

import (
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

func TestATurnEndsThoughItsLetterNeverDoes(t *testing.T) {
	var turns Turns[*Turn]
	users := make([]Turn, firstTurns+1)
	for i := range users {
		turns.Take(&users[i], mail.MaxBody)
	}
	for sent := 0; users[0].held; sent += datagram {
		if sent > 2*mail.MaxBody {
			t.Fatalf("it has sent %d bytes while another waits", sent)
		}
		users[0].Carried(datagram)
		turns.Extend(&users[0], mail.MaxBody/2)
		turns.End(0, &users[0], false)
	}
	if next, _ := turns.Next(); next != &users[firstTurns] {
		t.Error("the turn did not go to the one that waited")
	}
}

package api

import (
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

func TestARolesLetterSaysThatItsMemberIsRevoked(t *testing.T) {
	s := server{backend: newFake()}
	for _, member := range []identity.Name{"stolen", "sound", ""} {
		if got := s.present(mail.Outcome{To: "duty-nurse", ServedBy: member, State: mail.Pending}).Barred; (got == "revoked") != (member == "stolen") {
			t.Errorf("with the member %q it is barred as %q", member, got)
		}
	}
}

package post

import (
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

func TestRevokedKeysComeBackNeitherByCertificateNorFromTheCache(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	clinic.take(home.seal(clinic, "before", true))
	clinic.savePeers()

	clinic.self.Notices = identity.NewNotices(clinic.self.Authority)
	clinic.self.Notices.Add(identity.IssueNotice(identity.NewKeys(identity.Seed{1}), "home", 0, identity.PublicKeys{}))
	clinic.Forget("home")
	clinic.loadPeers()
	clinic.take(home.seal(clinic, "after", false))
	clinic.take(home.seal(clinic, "after", true))
	if len(clinic.got) != 1 || clinic.Knows(home.id) {
		t.Errorf("got %+v", clinic.got)
	}
}

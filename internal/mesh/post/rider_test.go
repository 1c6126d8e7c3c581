package post

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/relay"
)

type riderUser struct {
	user
	ridden int
}

func (*riderUser) Rider(_ time.Duration, to identity.Name) []byte { return []byte(to) }
func (u *riderUser) Ridden(time.Duration, identity.Name, []byte)  { u.ridden++ }

func TestRidersAreAskedForByNameAndTakenOnlyFromAKnownNode(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	u := &riderUser{user: user{home}}
	home.User = u
	home.Locate(0, "clinic")
	if rider := home.Rider(0, clinic.id); string(rider) != "clinic" {
		t.Errorf("the rider is %q", rider)
	}
	if home.Ridden(time.Hour, clinic.id, []byte{1}); u.ridden != 0 {
		t.Error("a stranger's rider was taken")
	}
	home.Found(0, directory.Finding{Address: relay.Address{ID: clinic.id}, Record: directory.Record{Certificate: clinic.self.Certificate}})
	if home.Ridden(time.Hour, clinic.id, []byte{1}); u.ridden != 1 {
		t.Errorf("%d riders were taken", u.ridden)
	}
}

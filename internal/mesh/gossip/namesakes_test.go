package gossip

import (
	"math/rand/v2"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

func endWithRole() *end {
	e := newEnd()
	e.set.AddDecree(identity.IssueDecree(authority, identity.RoleDecree, "n0", 1, identity.Role{Members: []identity.Name{"n1"}}.Body()))
	return e
}

func TestANamesakeReachesAFriendThatLackedItsRole(t *testing.T) {
	for seed := range uint64(20) {
		a, b := endWithRole(), newEnd()
		a.set.AddNamesake(certificate(authority, 0, 2))
		if talk(t, rand.New(rand.NewPCG(seed, 1)), a, b); !b.set.HasNamesake("n0") {
			t.Fatalf("seed %d: the friend lacks it", seed)
		}
	}
}

func TestNoMemberCanMakeUpANamesake(t *testing.T) {
	for name, c := range map[string]identity.Certificate{
		"another authority's": certificate(identity.NewKeys(identity.Seed{9}), 0, 2), "of no role's name": certificate(authority, 1, 2),
	} {
		e := endWithRole()
		if e.Hear(wire.NewReader(c.Append([]byte{kindNamesake})), e.set); len(e.set.Namesakes()) > 0 {
			t.Errorf("a certificate that is %s passes", name)
		}
	}
}

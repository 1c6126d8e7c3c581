package post

import (
	"encoding/binary"
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// twoSmiths also returns a clinic that can hold conflicts.
func twoSmiths() (first, second, clinic *desk) {
	first, clinic = newDesk(1, "smith"), newDesk(1, "clinic")
	self := first.self
	self.Keys = identity.NewKeys(identity.Seed{7})
	self.Certificate = identity.Issue(identity.NewKeys(identity.Seed{1}), "smith", self.Keys.Public())
	second, self = deskOf(self), clinic.self
	self.Notices = identity.NewNotices(self.Authority)
	return first, second, deskOf(self)
}

func TestANodeThatMeetsASecondKeyKeepsToTheOneThatItHasUsed(t *testing.T) {
	for way, meet := range map[string]func(second, clinic *desk){
		"a datagram": func(second, clinic *desk) { clinic.take(second.seal(clinic, "second", true)) },
		"a record": func(second, clinic *desk) {
			clinic.Found(0, directory.Finding{Address: relay.Address{ID: second.id}, Record: directory.Record{Certificate: second.self.Certificate}})
		},
		"a pouch": func(second, clinic *desk) {
			second.seal(clinic, "", true)
			clinic.Unwrap("smith", second.Wrap("clinic", nil))
		},
	} {
		for _, used := range []bool{true, false} {
			first, second, clinic := twoSmiths()
			clinic.Found(0, directory.Finding{Address: relay.Address{ID: first.id}, Record: directory.Record{Certificate: first.self.Certificate}})
			if used {
				clinic.take(first.seal(clinic, "first", true))
			}
			meet(second, clinic)
			clinic.got = nil
			clinic.take(second.seal(clinic, "second", true))
			clinic.take(first.seal(clinic, "first", true))
			heardFirst := len(clinic.got) == 1 && string(clinic.got[0].Payload) == "first"
			if heardFirst != used || !used && clinic.got != nil || clinic.CanWrap("smith") != used || len(clinic.Conflicts()) != 1 {
				t.Errorf("by %s, with used %t: it has heard %d, and warns of %v", way, used, len(clinic.got), clinic.Conflicts())
			}
		}
	}
}

func TestTheCacheOfTheLastReleaseStillLoads(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	file := append(wire.AppendBytes(nil, "home"), home.self.Certificate.Keys.Exchange[:]...)
	again := clinic.restartedWith(disk.MemoryCache{peersFile: binary.AppendUvarint(relay.Anchors{7}.Append(file), 5)})
	if again.take(home.seal(again, "hello", false)); len(again.got) != 1 {
		t.Error("a datagram with no certificate stayed shut")
	}
	if _, inherited := again.ApplyPins(); len(inherited) != 1 || inherited[0] != "home" {
		t.Errorf("mail is told to pin %v", inherited)
	}
}

package health

import (
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

func TestOnlyTheOfficeCanOpenAnAnswerAndOnlyAsThatNodes(t *testing.T) {
	home, office, other := &identity.Self{Keys: identity.NewKeys(identity.Seed{1})}, &identity.Self{Keys: identity.NewKeys(identity.Seed{2})}, &identity.Self{Keys: identity.NewKeys(identity.Seed{3})}
	nonce := make([]byte, len(challenge{})+saltSize)
	sealing, _ := cipherOf(home, office.Keys.Public().Exchange, "home")
	opens := func(at *identity.Self, as identity.Name) bool {
		aead, _ := cipherOf(at, home.Keys.Public().Exchange, as)
		_, err := aead.Open(nil, nonce, sealing.Seal(nil, nonce, Report{}.append(nil), nil), nil)
		return err == nil
	}
	if !opens(office, "home") || opens(office, "office") || opens(other, "home") {
		t.Fail()
	}
}

func TestTheRightEndsWithTheKeysThatHadIt(t *testing.T) {
	authority, keys := identity.NewKeys(identity.Seed{1}), identity.NewKeys(identity.Seed{2}).Public()
	for notice, want := range map[identity.Notice]bool{
		identity.IssueNotice(authority, "other", 0, identity.PublicKeys{}):  true,
		identity.IssueNotice(authority, "office", 1, keys):                  true,
		identity.IssueNotice(authority, "office", 1, authority.Public()):    false,
		identity.IssueNotice(authority, "office", 0, identity.PublicKeys{}): false,
	} {
		set := identity.NewNotices(authority.Public().Verify)
		set.AddDecree(identity.IssueDecree(authority, identity.HealthDecree, "office", 1, string(keys.Exchange[:])))
		set.Add(notice)
		_, other := keyWithRight(set, identity.Name("other").ID())
		if _, allowed := keyWithRight(set, identity.Name("office").ID()); allowed != want || other {
			t.Errorf("after a notice of %s, generation %d: %v, and another name %v", notice.Name, notice.Generation, allowed, other)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(Report{Version: "v1", Warnings: []string{"cut_off"}, Friends: 3, FriendsUp: 2, FullLinks: 1, Uptime: time.Hour}.append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if turn := relay.ReadTurn(wire.NewReader(encoded)); turn.Wait < 0 || turn.Wait > time.Hour {
			t.Fatal(turn)
		}
		in := wire.NewReader(encoded)
		if r := readReport(in); in.Err() == nil && !reflect.DeepEqual(readReport(wire.NewReader(r.append(nil))), r) {
			t.Fatal(r)
		}
	})
}

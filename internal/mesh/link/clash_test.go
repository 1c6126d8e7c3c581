package link

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// A tape is a handler that only records what is sent.
type tape struct {
	Handler
	packets [][]byte
}

func (t *tape) Transmit(_ Endpoint, packet []byte) {
	t.packets = append(t.packets, bytes.Clone(packet))
}

func TestOnlyANewDialOfAFriendsClashingKeyIsToldOfTheOther(t *testing.T) {
	authority := identity.NewKeys(identity.Seed{})
	notices := identity.NewNotices(authority.Public().Verify)
	newSet := func(name identity.Name, seed byte, h Handler) *Set {
		keys := identity.NewKeys(identity.Seed{seed})
		return NewSet(identity.Self{Keys: keys, Certificate: identity.Issue(authority, name, keys.Public()), Notices: notices}, identity.Seed{seed}, h)
	}
	var heard tape
	hub, now := newSet("hub", 1, &heard), time.Duration(0)
	dialOf := func(seed byte) []byte {
		var sent tape
		newSet("clinic", seed, nil).Add(hub.self.Certificate).sendDial(0, place{ipv4: true}, kindDial, sent.Transmit)
		return sent.packets[0]
	}
	expect := func(what string, dial []byte, want ...[]byte) {
		t.Helper()
		now, heard.packets = now+clashRest, nil
		if hub.Receive(now, 0, nil, dial); !slices.EqualFunc(heard.packets, want, bytes.Equal) {
			t.Errorf("%s gets %x", what, heard.packets)
		}
	}
	var other identity.Notice
	for _, seed := range []byte{2, 3} {
		other = identity.IssueNotice(authority, "clinic", 1, identity.NewKeys(identity.Seed{seed}).Public())
		notices.Add(other)
	}
	hub.NoteClashes(nil)
	expect("a name that is no friend", dialOf(2))
	hub.NoteClashes([]identity.Name{"clinic"})
	expect("the name's first key", dialOf(4))
	expect("a part of a dial", dialOf(2)[:knockSize-1])
	expect("a new dial", dialOf(2), other.Append([]byte{version | kindNotice}))
	hub.NoteClashes([]identity.Name{"clinic"})
	expect("its replay", dialOf(2))
}

package link

import (
	"bytes"
	"slices"
	"strings"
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
	hub.NoteClashes([]identity.Certificate{keysOf(other)})
	expect("the name's first key", dialOf(4))
	expect("a part of a dial", dialOf(2)[:knockSize-1])
	expect("a new dial", dialOf(2), other.Append([]byte{version | kindNotice}))
	hub.NoteClashes([]identity.Certificate{keysOf(other)})
	expect("its replay", dialOf(2))
}

func TestAHomeThatIsShutOutIsToldEverMoreSeldom(t *testing.T) {
	authority, volunteer := identity.NewKeys(identity.Seed{}), identity.NewKeys(identity.Seed{1})
	cape := identity.Delegation{Volunteer: "cape", Names: "cape-", Key: volunteer.Public().Verify}
	newSet := func(seed byte, issue func(identity.PublicKeys) identity.Certificate, h Handler) *Set {
		keys, notices := identity.NewKeys(identity.Seed{seed}), identity.NewNotices(authority.Public().Verify)
		notices.AddDecree(cape.Decree(authority))
		return NewSet(identity.Self{Authority: authority.Public().Verify, Keys: keys, Certificate: issue(keys.Public()), Notices: notices}, identity.Seed{seed}, h)
	}
	var answers tape
	hub := newSet(2, func(k identity.PublicKeys) identity.Certificate { return identity.Issue(authority, "hub", k) }, &answers)
	home := newSet(3, func(k identity.PublicKeys) identity.Certificate {
		return identity.IssueAsVolunteer(volunteer, "cape-1", k)
	}, nil)
	hub.self.Notices.AddDecree(identity.Withdraw(authority, cape, nil, 1)[0])
	hub.NoteClashes([]identity.Certificate{home.self.Certificate})
	toHub := home.Add(hub.self.Certificate)
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		var dials tape
		toHub.sendDial(now, place{ipv4: true}, kindDial, dials.Transmit)
		for _, dial := range dials.packets {
			hub.Receive(now, 0, place{ipv4: true}, dial)
		}
	}
	if n := len(answers.packets); n < 5 || n > 25 {
		t.Fatalf("it got %d answers in an hour", n)
	}
	forged := identity.Withdraw(volunteer, cape, nil, 1)[0].Append([]byte{version | kindNotice, partMark})
	if home.Receive(0, 0, nil, forged); toHub.Trouble() != "" {
		t.Errorf("a forged part makes it say %q", toHub.Trouble())
	}
	if home.Receive(time.Second, 0, nil, answers.packets[0]); !strings.Contains(toHub.Trouble(), "withdrawn") || home.self.Notices.Withdrawn(cape) {
		t.Errorf("it says %q, and must keep the part to itself", toHub.Trouble())
	}
	home.self.Notices.AddDecree(identity.Withdraw(authority, cape, []identity.Certificate{home.self.Certificate}, 2)[0])
	if toHub.Trouble() != "" {
		t.Errorf("once it is let back in, it says %q", toHub.Trouble())
	}
}

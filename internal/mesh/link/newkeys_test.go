package link

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

func TestAStrangerCanHaveFewNoticesChecked(t *testing.T) {
	s, checks := NewSet(identity.Self{}, identity.Seed{}, nil), 0
	s.Add(identity.Certificate{Name: "friend"})
	s.Noticed = func(identity.Notice) error {
		checks++
		return identity.ErrForgedNotice
	}
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		for _, name := range []identity.Name{"other", "friend"} {
			packet := identity.Notice{Name: name}.Append([]byte{version | kindNotice})
			s.Receive(now, 0, nil, packet[:int(now/time.Millisecond)%len(packet)])
			s.Receive(now, 0, nil, packet)
		}
	}
	if checks != 10 || s.BadPackets != 4000 {
		t.Error(checks, s.BadPackets)
	}
}

func TestADatedNoticeAlsoGoesInAFormThatANarrowPathTakes(t *testing.T) {
	authority := identity.NewKeys(identity.Seed{})
	n := identity.IssueNotice(authority, "clinic-17", 1, authority.Public()).Dated(authority, 1)
	packets := noticePackets(n, place{ipv4: true})
	if slices.IndexFunc(packets, func(p []byte) bool { return len(p)+ipHeaders <= LeastMTU }) != 1 {
		t.Errorf("it goes as %x", packets)
	}
}

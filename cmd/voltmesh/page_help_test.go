package main

import (
	"testing"

	"harborline.example/voltmesh/internal/long"
)

// TestWhatMustNotBeMissedInABrowser gives internal/apps/page/browser a clinic that may send bulletins, a home, and a friend of both.
func TestWhatMustNotBeMissedInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, topic := range []string{"help", "missed", "small"} {
		t.Run(topic, func(t *testing.T) {
			t.Parallel()
			authority := newAuthority(t)
			clinic, home, shop := enroll(authority, "clinic"), enroll(authority, "home"), enroll(authority, "shop")
			befriend(clinic, home)
			befriend(clinic, shop)
			befriend(home, shop)
			clinic.do("announce", authority.do("network", "allow", "clinic", "--bulletins"))
			browse(t, topic+".test.js", map[string]*member{"clinic": clinic, "home": home, "shop": shop})
		})
	}
}

func TestWhatMustStayInSightInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority, members := newAuthority(t), map[string]*member{}
	for _, name := range []string{"clinic", "harbor", "school", "farm"} {
		members[name] = enroll(authority, name)
	}
	befriend(members["clinic"], members["harbor"])
	befriend(members["clinic"], members["school"])
	befriend(members["harbor"], members["farm"])
	browse(t, "staying.test.js", members)
}

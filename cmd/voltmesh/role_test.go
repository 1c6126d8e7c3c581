package main

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

func TestARoleAndANodeCannotShareAName(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	request := func(name string) string { return place{t, t.TempDir()}.do("init", name) }
	authority.do("network", "enroll", request("clinic-17"))
	cape, _ := delegate(authority, "cape")
	authority.do("network", "role", "duty-nurse", "clinic-17")

	authority.refuses("is a node's", "network", "role", "clinic-17", "clinic-17")
	authority.refuses("a volunteer may give", "network", "role", "cape-nurse", "clinic-17")
	cape.refuses("a volunteer's folder", "network", "role", "cape-nurse", "clinic-17")
	authority.do("network", "role", "duty-nurse", "--none")
	authority.refuses("role", "network", "enroll", request("duty-nurse"))
	authority.refuses("role", "network", "delegate", "duty", "--names", "duty-*", "--out", t.TempDir())
}

func TestARoleRemembersItsFormerMembers(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	var homes []string
	for i := range identity.MaxEverMembers + 1 {
		homes = append(homes, fmt.Sprint("home-", i))
		authority.do("network", "enroll", place{t, t.TempDir()}.do("init", homes[i]))
	}
	role := func(members ...string) []string { return append([]string{"network", "role", "Nurse"}, members...) }
	for words, members := range map[string][]string{
		"members in order": nil, "no role nurse": {"--none"}, "listed twice": {"home-1", "HOME-1"}, "has not been given": {"home-1", "nurse"},
		"can have 8 members": homes[:9], "is not a name": {"ana@home-1"}, "--none to end": {"home-1", "--none"},
	} {
		authority.refuses(words, role(members...)...)
	}
	authority.do(role("home-0,", "home-1")...)
	decree, err := identity.ParseDecree(authority.do(role("home-2", "home-1")...))
	if check(t, err); decree.Body != "home-2 home-1;home-0" {
		t.Error(decree.Body)
	}
	if list := authority.do("network", "role"); list != "Mail to nurse goes to home-2, or else home-1" {
		t.Error(list)
	}
	authority.refuses("nurse is a role", "network", "revoke", "nurse")
	authority.refuses("nurse is a role", "network", "allow", "nurse", "--bulletins")
	authority.refuses("nurse is a role", "network", "role", "doctor", "nurse")
	authority.do(role(homes[4:12]...)...)
	authority.refuses("counting its former ones", role("home-3", "home-12")...)
	authority.do("network", "revoke", "home-0")
	authority.refuses("home-0 is revoked", role("home-0")...)
	authority.do(role("home-3", "home-12")...)
}

// TestRolesInABrowser gives internal/apps/page/browser a home, and two clinics that serve a role.
func TestRolesInABrowser(t *testing.T) {
	t.Parallel()
	authority, members := newAuthority(t), map[string]*member{}
	hub := enroll(authority, "hub")
	for _, name := range []string{"home", "first", "second"} {
		members[name] = enroll(authority, name)
		befriend(members[name], hub)
	}
	hub.start()
	home := members["home"]
	home.start()
	home.do("announce", authority.do("network", "role", "duty-nurse", "first", "second"))
	browse(t, "roles.test.js", members)
}

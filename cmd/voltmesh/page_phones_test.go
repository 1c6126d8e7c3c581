package main

import (
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/long"
)

func TestAClinicAndAHomeInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, topic := range []string{"sharing", "questions", "truth", "nobody", "history", "plain"} {
		t.Run(topic, func(t *testing.T) {
			t.Parallel()
			authority := newAuthority(t)
			clinic, home := enroll(authority, "clinic"), enroll(authority, "home")
			befriend(clinic, home)
			clinic.do("wifi", "on", "--address", freeAddress())
			browse(t, topic+".test.js", map[string]*member{"clinic": clinic, "home": home})
		})
	}
}

func TestAPrintedLinkOpensNothingForTheNextUserInABrowser(t *testing.T) {
	knownissue.Expect(t, "A link that holds a token opens for whoever pastes it")
	browse(t, "printed.test.js", map[string]*member{"clinic": enroll(newAuthority(t), "clinic")})
}

func TestTheHistoryKeepsNoWorkingLinkInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	clinic, home := enroll(authority, "clinic"), enroll(authority, "home")
	befriend(clinic, home)
	clinic.do("wifi", "on", "--address", freeAddress())
	browse(t, "signed-out.test.js", map[string]*member{"clinic": clinic, "home": home})
}

func TestWarningsInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	office, home := enroll(authority, "office"), enroll(authority, "home")
	befriend(office, home)
	office.do("announce", authority.do("network", "allow", "office", "--bulletins"))
	browse(t, "warnings.test.js", map[string]*member{"office": office, "home": home})
}

func TestARouteThatIsCutInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	a, b, c, d := enroll(authority, "house-a"), enroll(authority, "shelter-b"), enroll(authority, "clinic-c"), enroll(authority, "home-d")
	befriend(a, b)
	befriend(b, c)
	befriend(a, d)
	befriend(d, c)
	browse(t, "route.test.js", map[string]*member{a.name: a, b.name: b, c.name: c, d.name: d})
}

package main

import (
	"testing"

	"harborline.example/voltmesh/internal/long"
)

// TestLapsedConsentInABrowser gives internal/apps/page/browser a home that serves its Wi-Fi, and an office.
func TestLapsedConsentInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	office, home := enroll(authority, "office"), enroll(authority, "home")
	befriend(office, home)
	home.do("wifi", "on", "--address", freeAddress())
	browse(t, "consent.test.js", map[string]*member{"office": office, "home": home})
}

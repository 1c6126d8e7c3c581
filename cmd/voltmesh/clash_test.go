package main

import (
	"os"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
)

func hubAndClinic(t *testing.T) (authority place, hub *member) {
	authority = newAuthority(t)
	hub = enroll(authority, "hub")
	befriend(hub, enroll(authority, "clinic"))
	return authority, hub
}

func backUp(authority place) place {
	backup := place{authority.t, authority.t.TempDir()}
	check(authority.t, os.CopyFS(backup.dir, os.DirFS(authority.dir)))
	return backup
}

// unchecked is how announce fails at a node with no link, once it has stored a revocation and put it in force.
const unchecked = "is stored and in force at this node, but could not be checked"

// Some keys that a restored authority has forgotten outrank its revocation. Announce must never take that for a success.
func TestARevocationThatForgottenKeysOverruleIsNeverAnnouncedAsDone(t *testing.T) {
	t.Parallel()
	authority, hub := hubAndClinic(t)
	far := enroll(authority, "far")
	befriend(hub, far)
	backup := backUp(authority)
	authority.do("network", "revoke", "clinic", "--generation", "1", "--after", "9000000000000000")
	hub.do("announce", authority.do("network", "enroll", "--replace", place{t, t.TempDir()}.do("init", "clinic")))
	revocation := backup.do("network", "revoke", "clinic")
	far.refuses(unchecked, "announce", revocation)
	far.start()
	far.refuses(unchecked, "announce", revocation)
	hub.start()
	const remedy = "network revoke clinic --generation 2"
	eventually(t, "the remedy", func() bool {
		_, said, err := far.try("", "announce", revocation)
		return err != nil && strings.Contains(said, remedy)
	})
	far.do("announce", backup.do(strings.Fields(remedy+" --after 9100000000000000")...))
}

func TestANodeWhoseCertificateClashesIsTold(t *testing.T) {
	t.Parallel()
	authority, hub := hubAndClinic(t)
	backup := backUp(authority)
	hub.do("announce", authority.do("network", "enroll", "--replace", place{t, t.TempDir()}.do("init", "clinic")))

	// The authority has gone back to its backup, and replaces the name again.
	clinic := replaceClinic(backup, hub)
	hub.start()
	clinic.start()
	eventually(t, "the hub to see the clash", func() bool { return strings.Contains(hub.log.String(), "has revoked clinic") })
	eventually(t, "the clinic to be told", func() bool { return strings.Contains(clinic.log.String(), "has taken the name") })
	if status := clinic.do("status"); !strings.Contains(status, "replace it once more") {
		t.Error(status)
	}
}

func replaceClinic(authority place, hub *member) *member {
	t := hub.t
	clinic := &member{place: place{t, t.TempDir()}, name: "clinic", listen: freeAddress()}
	request := clinic.do("init", "clinic", "--listen", clinic.listen, "--api", freeAddress())
	clinic.do("join", authority.do("network", "enroll", "--replace", request))
	clinic.do("friend", "add", hub.do("friend", "card", "--address", hub.listen))
	var err error
	clinic.api, err = client.Open(clinic.dir)
	check(t, err)
	t.Cleanup(clinic.kill)
	return clinic
}

func TestAnAuthorityThatHasForgottenKeysIsToldHowToOverruleThem(t *testing.T) {
	t.Parallel()
	authority, hub := hubAndClinic(t)
	backup := backUp(authority)
	var history string
	for range 3 {
		history += authority.do("network", "revoke", "clinic") + "\n" + authority.do("network", "enroll", "--replace", place{t, t.TempDir()}.do("init", "clinic")) + "\n"
		hub.do("announce", history)
	}
	const remedy = "network revoke clinic --generation 3"
	hub.refuses(remedy, "announce", backup.do("network", "revoke", "clinic"))

	refused := replaceClinic(backup, hub)
	hub.start()
	refused.start()
	eventually(t, "the clinic to be told", func() bool { status, _, _ := refused.try("", "status"); return strings.Contains(status, remedy) })
	refused.kill()

	hub.refuses(unchecked, "announce", backup.do(strings.Fields(remedy)...))
	hub.log.awaits(t, "has revoked clinic")
	replaceClinic(backup, hub).start()
	hub.log.awaits(t, "the link to clinic is up")
}

func TestARestoredAuthoritysRevocationOutlastsTheKeysThatItForgot(t *testing.T) {
	t.Parallel()
	authority, hub := hubAndClinic(t)
	backup := backUp(authority)
	stolen := authority.do("network", "enroll", "--replace", place{t, t.TempDir()}.do("init", "clinic"))
	hub.refuses(unchecked, "announce", backup.do("network", "revoke", "clinic"))
	if _, _, err := hub.try("", "announce", stolen); err == nil {
		t.Error("keys from before the revocation have the name")
	}
}

func TestARepeatedRevocationShutsOutForgottenKeysOnceItsNodeIsLinked(t *testing.T) {
	t.Parallel()
	authority, hub := hubAndClinic(t)
	far := enroll(authority, "far")
	befriend(hub, far)
	far.refuses(unchecked, "announce", authority.do("network", "revoke", "clinic"))
	backup := backUp(authority)
	hub.start()
	replaceClinic(authority, hub).start()
	hub.log.awaits(t, "the link to clinic is up")

	far.refuses(unchecked, "announce", backup.do("network", "revoke", "clinic"))
	far.start()
	hub.log.awaits(t, "has revoked clinic")
}

func TestAnAuthorityOverrulesWhatItIssuedWithAClockThatWasAhead(t *testing.T) {
	t.Parallel()
	authority, hub := hubAndClinic(t)
	backup := backUp(authority)
	replace := func() string {
		return backup.do("network", "enroll", "--replace", place{t, t.TempDir()}.do("init", "clinic"))
	}
	hub.refuses(unchecked, "announce", authority.do("network", "revoke", "clinic", "--after", "9000000000000000"))
	const remedy = "network revoke clinic --generation 1 --after 9000000000000001"
	hub.refuses(remedy, "announce", replace())
	backup.do(strings.Fields(remedy)...)
	hub.do("announce", replace())
}

func TestARevocationShutsOutForgottenKeysThatAreDatedAfterIt(t *testing.T) {
	t.Parallel()
	authority, hub := hubAndClinic(t)
	far := enroll(authority, "far")
	befriend(hub, far)
	backup := backUp(authority)
	authority.do("network", "revoke", "clinic")
	hub.start()
	far.refuses(unchecked, "announce", backup.do("network", "revoke", "clinic")) // as if later, with a clock that is behind
	thief := replaceClinic(authority, hub)
	thief.start()
	hub.log.awaits(t, "the link to clinic is up")
	far.start()
	hub.log.awaits(t, "has revoked clinic")
	eventually(t, "those keys to be told", func() bool {
		status, _, _ := thief.try("", "status")
		return strings.Contains(status, "--generation 1 --after")
	})
}

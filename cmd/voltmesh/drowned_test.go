package main

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/long"
)

// drownable is a clinic whose friends are the home, the harbor and the school. The farm is a friend of the last two.
func drownable(t *testing.T) map[string]*member {
	authority, members := newAuthority(t), map[string]*member{}
	for _, name := range []string{"clinic", "home", "harbor", "school", "farm"} {
		members[name] = enroll(authority, name)
	}
	for _, pair := range [][2]string{{"clinic", "home"}, {"clinic", "harbor"}, {"clinic", "school"}, {"farm", "harbor"}, {"farm", "school"}} {
		befriend(members[pair[0]], members[pair[1]])
	}
	return members
}

func TestADrownedClinicInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	browse(t, "drowned.test.js", drownable(t))
}

func TestARestoredClinicWorksWhileAFriendIsDead(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := drownable(t)
	for _, m := range members {
		m.start()
	}
	clinic, home, farm, school := members["clinic"], members["home"], members["farm"], members["school"]
	for _, friend := range []string{"home", "harbor", "school"} {
		clinic.awaitLink(members[friend])
	}
	file, passphrase := filepath.Join(t.TempDir(), "backup"), passphraseFlag(t, "the right passphrase")
	clinic.do("backup", file, passphrase)
	clinic.do("person", "add", "ana")
	home.do("send", "clinic", "read before", "--wait")
	clinic.do("inbox", "--ack")
	farm.do("send", "clinic", "unread", "--wait")
	old := clinic.do("send", "home", "before the flood")
	clinic.do("sent", old, "--wait")
	eventually(t, "the copies", func() bool { return clinic.status().Mail.Covered })
	clinic.kill()
	school.kill()
	check(t, os.RemoveAll(clinic.dir))
	clinic.do("restore", file, passphrase)
	clinic.start()

	forAna, heldUp := home.do("send", "ana@clinic", "for her"), farm.do("send", "clinic", "held up")
	home.do("send", "clinic", "new", "--wait")
	clinic.do("send", "home", "back again", "--wait")
	if shown, said, err := clinic.try("", "inbox", "--ack"); err != nil || !strings.Contains(shown, "new") || strings.Contains(shown, "read") || !strings.Contains(said, "may be missing") {
		t.Errorf("inbox printed %q and said %q, %v", shown, said, err)
	}
	_, err := clinic.api.Sent(t.Context(), old, 0)
	if refusal, is := errors.AsType[*client.Error](err); !is || refusal.StatusCode != http.StatusServiceUnavailable || !strings.Contains(refusal.Message, "school") {
		t.Errorf("an old id got %v", err)
	}
	eventually(t, "both ends to say why a letter waits", func() bool {
		return strings.Contains(farm.do("outbox"), "catch up after a lost disk") && strings.Contains(clinic.do("status"), "nothing in reach shows that its earlier mail was read")
	})
	if state := home.do("outbox"); !strings.Contains(state, forAna) {
		t.Errorf("the letter for a dormant person has left the outbox: %s", state)
	}
	clinic.do("person", "renew", "ana")
	home.do("sent", forAna, "--wait")

	school.start()
	farm.do("sent", heldUp, "--wait")
	clinic.expectInbox("farm: unread", "farm: held up")
	clinic.do("sent", old, "--wait")
	if hers := clinic.do("inbox", "--person", "ana"); strings.Count(hers, "for her") != 1 {
		t.Errorf("she has %q", hers)
	}
}

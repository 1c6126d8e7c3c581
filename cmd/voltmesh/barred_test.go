package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/long"
)

// withoutClinic gives two friends, of which the office has been told that the clinic is revoked.
func withoutClinic(t *testing.T) (authority place, office, home *member) {
	authority = newAuthority(t)
	office, home = enroll(authority, "office"), enroll(authority, "home")
	befriend(office, home)
	enroll(authority, "clinic")
	office.refuses(unchecked, "announce", authority.do("network", "revoke", "clinic"))
	return authority, office, home
}

func TestARevokedNameIsCalledRevoked(t *testing.T) {
	t.Parallel()
	authority, office, home := withoutClinic(t)
	office.start()
	home.start()
	home.log.awaits(t, "has revoked clinic")
	eventually(t, "the start", func() bool { return home.status().Mail.CaughtUp })
	list := filepath.Join(t.TempDir(), "list")
	check(t, os.WriteFile(list, []byte("clinic\n"), 0o600))
	id, said, err := home.try("", "send", "ana@clinic", "an ambulance is coming")
	check(t, err)
	_, toList, _ := home.try("", "send", "--to-list", list, "boil water")
	_, traced, _ := home.try("", "trace", "clinic")
	for command, text := range map[string]string{"send": said, "send --to-list": toList, "trace": traced, "sent": home.do("sent", id), "outbox": home.do("outbox")} {
		if !strings.Contains(text, "revoked") || strings.Contains(text, "mistyped") {
			t.Errorf("%s says: %s", command, text)
		}
	}
	page, err := home.api.Outbox(t.Context(), "")
	if check(t, err); page.Messages[0].WaitingFor != client.ForName || page.Messages[0].Barred != client.Revoked { // programs know no other word
		t.Errorf("the outbox has %+v", page.Messages[0])
	}
	results, err := home.api.SendBatch(t.Context(), []client.Offer{{To: "office"}, {To: "clinic"}}, client.SendOptions{})
	if err != nil || results[0].Barred != "" || results[1].Barred != client.Revoked {
		t.Errorf("a batch gets %+v, %v", results, err)
	}
	_, err = home.api.Trace(t.Context(), "clinic")
	if refusal, is := errors.AsType[*client.Error](err); !is || refusal.Code != "revoked" {
		t.Errorf("a trace gets %v", err)
	}

	home.do("announce", authority.do("network", "enroll", "--replace", place{t, t.TempDir()}.do("init", "clinic")))
	if text := home.do("outbox") + home.do("sent", id); strings.Contains(text, "revoked") {
		t.Errorf("once the name has new keys: %s", text)
	}
}

func TestARevokedNameInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	_, office, home := withoutClinic(t)
	browse(t, "revoked.test.js", map[string]*member{"office": office, "home": home})
}

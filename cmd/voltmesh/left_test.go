package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestARemovedPersonsStreamEnds(t *testing.T) {
	t.Parallel()
	shelter := line(t, 2)[0]
	token := strings.TrimSpace(shelter.do("person", "add", "ana"))
	address, _, err := folder.Access(shelter.dir)
	check(t, err)
	stream, err := (&http.Client{Timeout: time.Minute}).Get("http://:" + token + "@" + address + "/mail,bulletins/json")
	check(t, err)
	defer stream.Body.Close()
	check(t, shelter.api.RemovePerson(t.Context(), "ana"))
	_, err = io.ReadAll(stream.Body)
	check(t, err)
}

func TestAReaderThatFillsAPersonsInboxIsNamedAndCanBeRemoved(t *testing.T) {
	t.Parallel()
	shelter, ctx := line(t, 2)[0], t.Context()
	shelter.do("person", "add", "ana")
	hers := shelter.api.For("ana")
	holdsJust(t, hers.As("phone"))
	for range 56 {
		_, err := shelter.api.Send(ctx, "ana@"+shelter.name, make([]byte, 64_000), client.SendOptions{})
		check(t, err)
		page, err := hers.Inbox(ctx, "", time.Minute)
		check(t, err)
		check(t, hers.Ack(ctx, page.Cursor))
	}
	if warnings := fmt.Sprint(shelter.status().Warnings); !strings.Contains(warnings, "phone (give --person ana)") {
		t.Errorf("the warnings are %s", warnings)
	}
	shelter.do("reader", "remove", "phone", "--person", "ana")
	if unread := shelter.status().Mail.Unread; unread != 0 {
		t.Errorf("%d are still kept", unread)
	}
}

func TestThePageGetsAllThatAProgramAcknowledgesAtOnce(t *testing.T) {
	t.Parallel()
	shelter, ctx := line(t, 2)[0], t.Context()
	shelter.do("person", "add", "ana")
	for to, desk := range map[string]func() *client.Client{"": func() *client.Client { return shelter.api }, "ana@": func() *client.Client { return shelter.api.For("ana") }} {
		check(t, desk().KeepConversations(ctx, true))
		shelter.reopen(func() {})
		shelter.do("send", to+shelter.name, "insulin")
		check(t, desk().Ack(ctx, holdsJust(t, desk(), "insulin").Cursor))
		eventually(t, "it to be freed", func() bool { return shelter.status().Mail.Unread == 0 })
		if page, err := desk().Conversations(ctx, "", 0); err != nil || len(page.Entries) != 1 || string(page.Entries[0].Body) != "insulin" {
			t.Errorf("the page of %q has %+v: %v", to, page, err)
		}
	}
}

// An earlier release kept her conversations in a folder, which an old copy of data/ can bring back.
func TestAStartErasesWhatARemovedPersonLeft(t *testing.T) {
	t.Parallel()
	shelter := line(t, 2)[0]
	shelter.do("person", "add", "ana")
	me, err := shelter.api.For("ana").Me(t.Context())
	check(t, err)
	hers := filepath.Join(shelter.dir, folder.DataDir, "people", me.Person.ID)
	shelter.do("person", "remove", "ana")
	shelter.reopen(func() {
		check(t, os.MkdirAll(hers, 0o700))
		check(t, os.WriteFile(filepath.Join(hers, folder.ConversationsFile), []byte(`{"kind":"sent","with":"clinic","id":"x"}`+"\n"), 0o600))
	})
	eventually(t, "her folder to go", func() bool { _, err := os.Stat(hers); return os.IsNotExist(err) })
	if people := shelter.do("person", "list"); strings.Contains(people, "lost-") {
		t.Error(people)
	}
}

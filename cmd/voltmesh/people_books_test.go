package main

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestAPersonsReadMailMakesRoomWhileHerPageIsClosed(t *testing.T) {
	t.Parallel()
	const photos = 20 // a third of her inbox
	shelter, ctx := line(t, 2)[0], t.Context()
	token := shelter.do("person", "add", "ana")
	ana := shelter.withToken(token)
	arrive := func() (ids []string) {
		for range photos {
			accepted, err := shelter.api.Send(ctx, "ana@"+shelter.name, make([]byte, 64<<10), client.SendOptions{})
			check(t, err)
			ids = append(ids, accepted.ID)
		}
		return ids
	}
	check(t, ana.KeepConversations(ctx, true))
	read := arrive()
	eventually(t, "her page to have them", func() bool { page, _ := ana.Conversations(ctx, "", 0); return page.Unread == photos })
	check(t, ana.MarkRead(ctx, shelter.name, read))

	address, _, err := folder.Access(shelter.dir)
	check(t, err)
	request, err := http.NewRequest(http.MethodPost, "http://"+strings.TrimPrefix(address, "http://")+"/v1/inbox/ack-read?later=true", nil)
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	response.Body.Close()

	shelter.reopen(func() {})
	unread := arrive()
	eventually(t, "only the unread to be left", func() bool {
		page, _ := ana.Inbox(ctx, "", 0)
		return len(page.Messages) == photos && page.Messages[0].ID == unread[0]
	})
}

// hasOnDisk reports whether some file of the member's folder has a text.
func (m *member) hasOnDisk(text string) (has bool) {
	filepath.WalkDir(m.dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		has = has || strings.Contains(string(data), text)
		return nil
	})
	return has
}

func TestAnOldDiskKeepsNoRemovedPersonsConversations(t *testing.T) {
	t.Parallel()
	const secret = "what only ana's page has"
	members := line(t, 2)
	shelter := members[0]
	ana := shelter.withToken(shelter.do("person", "add", "ana"))
	check(t, ana.KeepConversations(t.Context(), true))
	_, err := ana.Say(t.Context(), members[1].name, []byte(secret), client.SendOptions{})
	check(t, err)
	eventually(t, "it to arrive", func() bool { return shelter.status().Mail.Pending == 0 })
	data, old := filepath.Join(shelter.dir, folder.DataDir), filepath.Join(t.TempDir(), "old")
	if shelter.reopen(func() { check(t, os.CopyFS(old, os.DirFS(data))) }); !shelter.hasOnDisk(secret) {
		t.Fatal("the old disk lacks her text")
	}
	shelter.do("person", "remove", "ana")
	eventually(t, "the copies", func() bool { return shelter.status().Mail.Covered })
	shelter.reopen(func() { check(t, errors.Join(os.RemoveAll(data), os.Rename(old, data))) })
	eventually(t, "her text to go", func() bool { return !shelter.hasOnDisk(secret) })
}

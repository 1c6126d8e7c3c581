package main

import (
	"errors"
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

func TestAnOldDiskKeepsNoRemovedPersonsConversations(t *testing.T) {
	t.Parallel()
	shelter := line(t, 2)[0]
	check(t, shelter.withToken(shelter.do("person", "add", "ana")).KeepConversations(t.Context(), true))
	data, old := filepath.Join(shelter.dir, folder.DataDir), filepath.Join(t.TempDir(), "old")
	books := func(dir string) int { found, _ := filepath.Glob(filepath.Join(dir, "people", "*")); return len(found) }
	if shelter.reopen(func() { check(t, os.CopyFS(old, os.DirFS(data))) }); books(old) != 1 {
		t.Fatal("the old disk has no book")
	}
	shelter.do("person", "remove", "ana")
	eventually(t, "the copies", func() bool { return shelter.status().Mail.Covered })
	shelter.reopen(func() { check(t, errors.Join(os.RemoveAll(data), os.Rename(old, data))) })
	eventually(t, "her book to go", func() bool { return books(data) == 0 })
}

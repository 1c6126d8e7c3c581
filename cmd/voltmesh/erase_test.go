package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// received returns the received messages of the conversations, or those before an error.
func (m *member) received() (ids []string) {
	for page := (client.ConversationPage{More: true}); page.More; {
		page, _ = m.api.Conversations(m.t.Context(), page.Cursor, 0)
		for _, e := range page.Entries {
			if e.Kind == client.EntryReceived {
				ids = append(ids, e.ID)
			}
		}
	}
	return ids
}

func TestALongErasedConversationStaysErasedAfterALostDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := line(t, 2)
	home, clinic := members[0], members[1]
	check(t, clinic.api.KeepConversations(t.Context(), true))
	sent := 0
	for _, total := range []int{2500, 5000} {
		clinic.kill() // so that there are two runs
		clinic.start()
		eventually(t, "the offers to be taken", func() bool {
			offers := slices.Repeat([]client.Offer{{To: clinic.name, Body: []byte("secret")}}, min(250, total-sent))
			results, err := home.api.SendBatch(t.Context(), offers, client.SendOptions{})
			check(t, err)
			sent += len(slices.DeleteFunc(results, func(r client.Result) bool { return r.ID == "" }))
			return sent == total
		})
		clinic.awaitUnread(total)
	}
	var ids []string
	eventually(t, "the page to have all", func() bool { ids = clinic.received(); return len(ids) == sent })
	unread := ids[7]
	for some := range slices.Chunk(slices.Delete(ids, 7, 8), 500) {
		check(t, clinic.api.MarkRead(t.Context(), home.name, some))
	}
	check(t, clinic.api.RemoveConversation(t.Context(), home.name))
	later := home.do("send", clinic.name, "later", "--wait")
	clinic.kill()
	check(t, os.RemoveAll(filepath.Join(clinic.dir, folder.DataDir)))
	clinic.start()
	eventually(t, "the page to have the last", func() bool {
		clinic.api.KeepConversations(t.Context(), true)
		return slices.Contains(clinic.received(), later)
	})
	if got := clinic.received(); !slices.Equal(got, []string{unread, later}) {
		t.Errorf("the page has %d messages", len(got))
	}
}

package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestOnlyADraftFromBeforeALostDiskIsUnknown(t *testing.T) {
	t.Parallel()
	home := line(t, 2)[0]
	cursor := func() string {
		home.do("send", "node-1", "the node is open", "--wait")
		page, err := home.api.Conversations(t.Context(), "", 0)
		check(t, err)
		return page.Cursor
	}
	before := cursor()
	home.kill()
	check(t, os.RemoveAll(filepath.Join(home.dir, folder.DataDir)))
	home.start()
	after := cursor()
	home.kill()
	home.start()
	cursor()
	for key, cursor := range map[string]string{"old": before, "undated": ""} {
		if outcome, err := home.api.UnsayAfter(t.Context(), cursor, "far", nil, client.SendOptions{IdempotencyKey: key}); outcome.Reason != client.Unknown {
			t.Errorf("the %s draft is %+v, %v", key, outcome, err)
		}
	}
	outcome, err := home.api.UnsayAfter(t.Context(), after, "far", nil, client.SendOptions{IdempotencyKey: "new"})
	if refusal, is := errors.AsType[*client.Error](err); !is || refusal.Code != "no_such_id" {
		t.Errorf("the new draft is %+v, %v", outcome, err)
	}
}

package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

func TestAHomeWithOnlyAPhoneSignsInAgainInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	harbor, school := enroll(authority, "harbor"), enroll(authority, "school")
	befriend(harbor, school)
	browse(t, "dormant.test.js", map[string]*member{"harbor": harbor, "school": school, "home": prepare(t, "home").member}, authority)
}

// With its only friend off the node is closed, and never half open.
func TestAnOldTokenChangesNothingAtAClosedNode(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	home, friend := members[0], members[1]
	withToken := func(label string) *client.Client {
		node, err := folder.Load(home.dir)
		check(t, err)
		return client.New("http://"+node.API, home.do("token", "add", label, "--can", "friends"))
	}
	old := withToken("old")
	home.do("send", friend.name, "all before this has its copy", "--wait")
	home.kill()
	friend.kill()
	check(t, os.RemoveAll(filepath.Join(home.dir, folder.DataDir)))
	home.start()
	eventually(t, "the wait", func() bool { closed := home.status().Mail.Closed; return closed != nil && closed.Behind })
	for _, err := range []error{old.GiveUp(t.Context(), friend.name), old.RemoveFriend(t.Context(), friend.name)} {
		if refusal, is := errors.AsType[*client.Error](err); !is || !refusal.Dormant {
			t.Errorf("the old token got %v", err)
		}
	}
	check(t, withToken("new").GiveUp(t.Context(), friend.name))
}

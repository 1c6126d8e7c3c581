package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/long"
)

// It checks nothing that changes when the fixture's deadlines pass.
func TestTheFoldersOfTheLastReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	t.Run("843aa44", func(t *testing.T) { opensWhole(t, fixture.Format2Last) })
	t.Run("891f273", func(t *testing.T) { opensWhole(t, fixture.Format3) })
	t.Run("9ca07a8", func(t *testing.T) { opensWhole(t, fixture.Format4) })
	t.Run("0c78beb7", func(t *testing.T) { opensWhole(t, fixture.Format5) })
	t.Run("bf5794b4", func(t *testing.T) { opensWhole(t, fixture.Format6) })
}

func opensWhole(t *testing.T, folders fixture.Town) {
	t.Parallel()
	story, town := folders.Read(), map[string]*member{}
	for _, m := range unpackTown(t, folders) {
		town[m.name] = m
		m.start()
	}
	for name, m := range town {
		var page client.InboxPage
		eventually(t, name+" to open", func() bool {
			var err error
			page, err = m.api.Inbox(t.Context(), "", 0)
			return err == nil
		})
		old := story.Nodes[name].Inbox[""]
		if len(page.Messages) < len(old) || !slices.EqualFunc(old, page.Messages[:len(old)], sameMessage) {
			t.Errorf("the inbox of %s has %d messages, which do not begin with its %d old ones", name, len(page.Messages), len(old))
		}
		n, err := folder.Load(m.dir)
		check(t, err)
		notices, err := n.Notices(m.dir)
		if check(t, err); len(notices.All()) != 1 || string(notices.All()[0].Name) != story.Revoked {
			t.Errorf("%s has the notices %v", name, notices.All())
		}
	}
	eventually(t, "the alert to be as it was", func() bool {
		alert, err := town[fixture.Mast].api.Alert(t.Context(), story.Alert.ID)
		return err == nil && string(alert.Body) == string(story.Alert.Body) && alert.Delivered == 1 &&
			slices.EqualFunc(alert.Recipients, story.Alert.Recipients, func(a, b client.Recipient) bool { return a.To == b.To && a.ID == b.ID })
	})
	page, err := town[fixture.Clinic].api.Conversations(t.Context(), "", 0)
	check(t, err)
	for _, old := range story.Nodes[fixture.Clinic].Conversation {
		if old.Kind == client.EntryRead { // a reader that begins afresh gets that with the messages
			if slices.ContainsFunc(page.Entries, func(e client.Entry) bool { return e.Unread && slices.Contains(old.IDs, e.ID) }) {
				t.Errorf("one of %v is unread", old.IDs)
			}
		} else if !slices.ContainsFunc(page.Entries, func(e client.Entry) bool {
			return e.Kind == old.Kind && e.ID == old.ID && e.Unread == old.Unread && string(e.Body) == string(old.Body)
		}) || old.ID == story.Read && old.Unread {
			t.Errorf("the conversations lack the %s entry %s as it was", old.Kind, old.ID)
		}
	}
}

// Earlier releases did not note on which disk data/ lay.
func TestAnEmptyDataFolderAtTheUpgradeIsTakenForAnAbsentDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := unpackTown(t, fixture.Format2Last)
	clinic, data := members[0], filepath.Join(members[0].dir, folder.DataDir)
	heads, err := os.ReadFile(filepath.Join(data, store.DirName, "heads"))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(clinic.dir, store.MarkFile), heads, 0o600))
	empty := func() {
		clinic.kill()
		check(t, os.RemoveAll(data))
		check(t, os.Mkdir(data, 0o700))
	}
	opens := func() bool {
		status, err := clinic.api.Status(t.Context())
		return err == nil && status.Mail.CaughtUp
	}
	empty()
	for _, m := range members {
		m.start()
	}
	eventually(t, "it to ask for its disk", func() bool {
		closed := clinic.status().Mail.Closed
		return closed != nil && strings.Contains(closed.Cause, folder.MountedFile)
	})
	check(t, os.Remove(filepath.Join(clinic.dir, folder.MountedFile)))
	eventually(t, "it to open", opens)
	empty()
	clinic.start()
	eventually(t, "it to open after a later loss", opens)
}

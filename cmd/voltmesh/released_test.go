package main

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/lab/fixture"
)

// It checks nothing that changes when the fixture's deadlines pass.
func TestTheFoldersOfTheLastReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	story, town := fixture.Format2Last.Read(), map[string]*member{}
	for _, m := range unpackTown(t, fixture.Format2Last) {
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
		if !slices.ContainsFunc(page.Entries, func(e client.Entry) bool {
			return e.Kind == old.Kind && e.ID == old.ID && e.Unread == old.Unread && string(e.Body) == string(old.Body)
		}) || old.ID == story.Read && old.Unread {
			t.Errorf("the conversations lack the %s entry %s as it was", old.Kind, old.ID)
		}
	}
}

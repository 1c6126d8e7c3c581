package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// mesh starts the nodes of links such as "a:b", and returns them by name once each link is up.
func mesh(t *testing.T, links string, prepare func(*member) (wrapper []string)) map[string]*member {
	authority, members := newAuthority(t), map[string]*member{}
	for link := range strings.FieldsSeq(links) {
		a, b, _ := strings.Cut(link, ":")
		for _, name := range []string{a, b} {
			if members[name] == nil {
				members[name] = enroll(authority, name)
			}
		}
		befriend(members[a], members[b])
	}
	for _, m := range members {
		if prepare == nil {
			m.start()
		} else {
			m.start(prepare(m)...)
		}
	}
	for _, m := range members {
		eventually(t, m.name+" to open", func() bool {
			s := m.status()
			return s.Mail.CaughtUp && !slices.ContainsFunc(s.Friends, func(f client.FriendStatus) bool { return !f.Up })
		})
	}
	return members
}

func (m *member) warns(code string) bool {
	return slices.ContainsFunc(m.status().Warnings, func(w client.Warning) bool { return w.Code == code })
}

// says checks that a node refuses mail, and that the refusal, the status and the log each hold the words.
func (m *member) says(code string, words ...string) {
	m.t.Helper()
	holds := func(text string) bool {
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
	}
	eventually(m.t, fmt.Sprintf("the log of %s to say %q", m.name, words), func() bool { return holds(m.log.String()) })
	_, readErr := m.api.Inbox(m.t.Context(), "", 0)
	_, sendErr := m.api.Send(m.t.Context(), "anyone", nil, client.SendOptions{Urgent: true})
	for _, err := range []error{readErr, sendErr} {
		refusal, refused := errors.AsType[*client.Error](err)
		if !refused || refusal.StatusCode != http.StatusServiceUnavailable || refusal.Code != code || !holds(refusal.Message) {
			m.t.Errorf("%s answered %v", m.name, err)
		}
	}
	if status := m.do("status"); !holds(status) {
		m.t.Errorf("the status of %s is:\n%s", m.name, status)
	}
}

func TestAnOldCopyOfTheDataWaitsForEveryFriend(t *testing.T) {
	long.Test(t)
	t.Parallel()
	net := mesh(t, "home:near home:far clinic:near clinic:far", nil)
	home, clinic := net["home"], net["clinic"]
	home.do("send", "clinic", "acknowledged", "--wait")
	clinic.kill()
	data, old := filepath.Join(clinic.dir, folder.DataDir), t.TempDir()
	check(t, os.CopyFS(old, os.DirFS(data)))
	clinic.start()
	clinic.do("inbox", "--ack")
	home.do("send", "clinic", "unread", "--wait")

	clinic.kill()
	net["far"].kill()
	check(t, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(old))))
	clinic.start()
	clinic.says("catching_up", "waits for far (silent for", "voltmesh friend give-up NAME")
	net["far"].start()
	clinic.expectInbox("home: unread")
}

func TestGivingUpAFriend(t *testing.T) {
	long.Test(t)
	t.Parallel()
	net := mesh(t, "home:near home:ruined clinic:near clinic:ruined", nil)
	home, clinic := net["home"], net["clinic"]
	home.do("send", "clinic", "before", "--wait")
	clinic.refuses("HTTP 409", "friend", "give-up", "ruined")
	eventually(t, "both friends to have the mail", func() bool { return len(clinic.status().Mail.Keepers) == 2 })
	clinic.kill()
	net["ruined"].kill()
	check(t, os.RemoveAll(filepath.Join(clinic.dir, folder.DataDir)))
	clinic.start()
	clinic.says("catching_up", "waits for ruined (silent for")
	clinic.refuses("HTTP 409", "friend", "give-up", "home")
	clinic.do("friend", "give-up", "Ruined")
	clinic.expectInbox("home: before")
	if list := clinic.do("friend", "list"); !strings.Contains(list, "ruined") || !strings.Contains(list, "near") {
		t.Errorf("the friends are:\n%s", list)
	}
	home.do("send", "clinic", "after", "--wait")
	clinic.expectInbox("home: before", "home: after")
}

func TestOutboxAndCancel(t *testing.T) {
	long.Test(t)
	t.Parallel()
	net := mesh(t, "home:relay relay:clinic", nil)
	home, clinic := net["home"], net["clinic"]
	home.refuses("too late", "cancel", home.do("send", "clinic", "arrived", "--wait"))
	home.refuses("HTTP 404", "cancel", "no-such-id")
	clinic.kill()
	stopped, typo := home.do("send", "clinic", "stopped"), home.do("send", "clinc", "typo")
	sent := time.Now()
	if list := home.do("outbox"); !strings.Contains(list, stopped) || !strings.Contains(list, "mistyped") {
		t.Errorf("the outbox is:\n%s", list)
	}
	if answer := home.do("cancel", stopped); !strings.Contains(answer, "unconfirmed") || !strings.Contains(answer, "never left") {
		t.Errorf("with the destination off: %s", answer)
	}
	clinic.start()
	if answer := home.do("cancel", stopped, "--wait"); !strings.Contains(answer, "never will") {
		t.Errorf("with the destination back: %s", answer)
	}
	var left client.Waiting
	least := time.Since(sent).Truncate(time.Millisecond)
	check(t, json.Unmarshal([]byte(home.do("outbox", "--json")), &left))
	if left.ID != typo || left.State != client.Pending || left.WaitingFor != client.ForName || left.AgeS < least.Seconds() {
		t.Errorf("the outbox holds %+v", left)
	}
	home.do("send", "clinic", "later", "--wait")
	clinic.expectInbox("home: arrived", "home: later")
}

// The removed friend is off, so nothing but the node's own folder names it.
func TestALostDiskWaitsForAFriendThatCameAndWentWhileTheOtherWasOff(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := mesh(t, "clinic:hub shelter:hub", nil)
	clinic, hub, shelter := members["clinic"], members["hub"], members["shelter"]
	shelter.do("send", clinic.name, "first", "--wait")
	hub.kill()
	befriend(clinic, shelter)
	shelter.do("send", clinic.name, "second", "--wait")
	shelter.kill()
	clinic.do("friend", "remove", shelter.name)
	clinic.expectCleanStop()
	check(t, os.RemoveAll(clinic.data()))
	hub.start()
	clinic.start()
	clinic.says("catching_up", shelter.name+" (silent")
	shelter.start()
	shelter.do("send", clinic.name, "third", "--wait")
	clinic.expectInbox("shelter: first", "shelter: second", "shelter: third")
}

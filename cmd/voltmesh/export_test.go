package main

import (
	"encoding/csv"
	"errors"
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

// inBrief gives each row's direction, ends, state, reason, text and member, and what is wrong with its date.
func inBrief(t *testing.T, table string) (brief []string) {
	rows, err := csv.NewReader(strings.NewReader(table)).ReadAll()
	check(t, err)
	for _, r := range rows[min(1, len(rows)):] {
		if at, _ := time.Parse(time.RFC3339, r[0]); r[1] != "unknown" {
			r[1] = either(time.Since(at).Abs() < 5*time.Minute, "", "misdated")
		}
		brief = append(brief, strings.Join(strings.Fields(strings.Join([]string{r[2], r[3], r[4], r[7], r[8], r[10], r[11], r[12], r[13], r[1]}, " ")), " "))
	}
	slices.Sort(brief)
	return brief
}

func (m *member) expectLog(flags string, want ...string) {
	m.t.Helper()
	want = slices.Sorted(slices.Values(want))
	table := m.do(strings.Fields("export --csv " + flags)...)
	if got := inBrief(m.t.(*testing.T), table); !slices.Equal(got, want) {
		m.t.Fatalf("got %q, want %q, of\n%s", got, want, table)
	}
}

func TestTheLogOutlastsAcknowledgementsAndAKillButNoErasure(t *testing.T) {
	t.Parallel()
	members := line(t, 3)
	other, clinic, home := members[0], members[1], members[2]
	clinic.do("person", "add", "ana")
	check(t, clinic.api.KeepConversations(t.Context(), true))
	clinic.do("send", home.name, "by command", "--wait")
	clinic.do("send", "nobody", "waits")
	clinic.do("send", home.name, "hers", "--person", "ana", "--wait")
	home.do("send", clinic.name, "=1+1\nsecond line", "--wait")
	home.do("send", "ana@"+clinic.name, "for ana", "--wait")
	other.do("send", clinic.name, "0123", "--wait")
	sent, waits := "sent node-1 node-2 delivered", "sent node-1 nobody pending"
	all := []string{sent, waits, "received node-2 node-1 delivered '=1+1 second line", "received node-0 node-1 delivered '0123"}
	clinic.expectLog("", all...)
	clinic.expectLog("--person ana", "sent ana@node-1 node-2 delivered", "received node-2 ana@node-1 delivered for ana")
	if unread := clinic.status().Mail.Unread; unread != 3 {
		t.Errorf("%d messages are left", unread)
	}
	reader, table := client.New(strings.Split(clinic.do("page"), "/#")[0], clinic.do("token", "add", "screen", "--can", "read")), new(strings.Builder)
	if err := reader.Export(t.Context(), table); err != nil || len(inBrief(t, table.String())) != 2 {
		t.Errorf("a token that only reads got %s, %v", table, err)
	}

	home.do("inbox", "--ack")
	home.kill()
	home.start()
	home.expectLog("", "received node-1 node-2 delivered", "received ana@node-1 node-2 delivered", "sent node-2 node-1 delivered", "sent node-2 ana@node-1 delivered")

	page, err := clinic.api.Inbox(t.Context(), "", 0)
	check(t, err)
	check(t, clinic.api.MarkRead(t.Context(), home.name, []string{page.Messages[0].ID}))
	clinic.do("inbox", "--ack")
	clinic.expectLog("", all...)
	check(t, clinic.api.RemoveConversation(t.Context(), home.name))
	clinic.do("person", "remove", "ana")
	clinic.expectLog("", waits, all[3])
	clinic.do("send", home.name, "later", "--wait")
	clinic.expectLog("", sent, waits, all[3])

	other.kill()
	check(t, os.RemoveAll(filepath.Join(other.dir, folder.DataDir)))
	other.start()
	eventually(t, "the catch-up", func() bool { return other.status().Mail.CaughtUp })
	other.expectLog("", "sent node-0 node-1 delivered unknown", "gap Earlier messages may be missing. The log keeps only the newest, and a lost disk takes it. unknown")
	if table := other.do("export"); strings.Contains(table, ",false,") {
		t.Errorf("the node cannot know that the letter was not urgent:\n%s", table)
	}
}

func TestALetterThatSettlesAfterARestartStaysInItsWritersLog(t *testing.T) {
	t.Parallel()
	members := line(t, 3)
	clinic, home := members[0], members[2]
	clinic.do("person", "add", "ana")
	home.kill()
	owners, hers := clinic.do("send", home.name, "too late"), clinic.do("send", home.name, "too late", "--person", "ana")
	toAPerson, fromOne := clinic.do("send", "cy@"+home.name, "too late"), clinic.do("send", "cy@"+home.name, "too late", "--person", "ana")
	clinic.try("", "cancel", toAPerson)
	clinic.try("", "cancel", fromOne, "--person", "ana")
	clinic.try("", "cancel", owners) // nobody knows yet whether that came in time
	clinic.try("", "cancel", hers, "--person", "ana")
	clinic.do("person", "add", "bo")
	clinic.do("send", "bo@"+clinic.name, "to be erased", "--wait")
	clinic.do("person", "remove", "bo") // the log is then written again, without the bodies and fields of failed letters
	eventually(t, "the erasure", func() bool { return !clinic.hasOnDisk("to be erased") })
	clinic.end(os.Interrupt)
	clinic.start()
	home.start()
	eventually(t, "the clinic to open", func() bool { return clinic.status().Mail.CaughtUp })
	clinic.do("cancel", owners, "--wait")
	clinic.do("cancel", hers, "--wait", "--person", "ana")
	clinic.do("cancel", toAPerson, "--wait")
	clinic.do("cancel", fromOne, "--wait", "--person", "ana")
	clinic.expectLog("", "sent node-0 node-2 failed expired true", "sent node-0 cy@node-2 failed expired true", "sent node-0 bo@node-0 delivered")
	clinic.expectLog("--person ana", "sent ana@node-0 node-2 failed expired true", "sent ana@node-0 cy@node-2 failed expired true")
}

// Mail to the node itself has its outcome at once, but is not accepted until a friend has that, or counts as silent.
func TestTheLogCallsNoMailToItselfDeliveredBeforeTheInboxHasIt(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	home, friend := members[0], members[1]
	home.do("send", friend.name, "first", "--wait")
	friend.kill()
	answered := make(chan error, 1)
	go func() {
		_, err := home.api.Send(t.Context(), home.name, []byte("a note"), client.SendOptions{})
		answered <- err
	}()
	eventually(t, "the row", func() bool {
		var table strings.Builder
		check(t, home.api.Export(t.Context(), &table))
		return slices.ContainsFunc(inBrief(t, table.String()), func(row string) bool { return strings.HasPrefix(row, "sent node-0 node-0 delivered") })
	})
	if page, err := home.api.Inbox(t.Context(), "", 0); err != nil || len(page.Messages) != 1 {
		t.Errorf("the inbox then has %d messages: %v", len(page.Messages), err)
	}
	check(t, <-answered)
}

func TestTheLogSaysWhichMemberGotALetterToARole(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	home, clinic := enroll(authority, "home"), enroll(authority, "clinic")
	befriend(home, clinic)
	clinic.start()
	home.start()
	home.do("announce", authority.do("network", "role", "duty-nurse", "clinic"))
	home.do("send", "duty-nurse", "to the role", "--wait")
	home.do("send", "clinic", "to its member", "--wait")
	home.expectLog("", "sent home duty-nurse delivered clinic", "sent home clinic delivered")
	clinic.do("inbox", "--ack")
	clinic.expectLog("", "received home clinic delivered duty-nurse", "received home clinic delivered")
}

func TestASmallNodesLogKeepsItsNewestLines(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := enroll(newAuthority(t), "home")
	m.start("env", "GOMEMLIMIT=26MiB")
	m.do("send", m.name, "first", "--wait")
	var ids []string
	for _, count := range slices.Concat(slices.Repeat([]int{250}, 40), slices.Repeat([]int{1}, 60)) {
		results, err := m.api.SendBatch(t.Context(), slices.Repeat([]client.Offer{{To: m.name}}, count), client.SendOptions{})
		check(t, err)
		page, err := m.api.Inbox(t.Context(), "", time.Second)
		check(t, errors.Join(err, m.api.Ack(t.Context(), page.Cursor)))
		for _, r := range results {
			if r.ID != "" {
				ids = append(ids, r.ID)
			}
		}
	}
	m.end(os.Interrupt)
	m.start("env", "GOMEMLIMIT=26MiB")
	table := m.do("export")
	kept := strings.Count(table, ",received,")
	if kept < 2000 || kept >= len(ids) {
		t.Fatalf("it has %d of %d messages", kept, len(ids))
	}
	for _, id := range ids[len(ids)-2000:] {
		if !strings.Contains(table, "Z,,received,home,home,"+id+",") || !strings.Contains(table, "Z,,sent,home,home,"+id+",") {
			t.Fatalf("it lacks %s", id)
		}
	}
}

package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/node"
)

func TestEachWarningIsInTheStatusAndTheMetrics(t *testing.T) {
	behind := &mail.Closed{Cause: "its disk is empty", Behind: true, WaitingFor: []mail.Silent{{Name: "farm-3", For: 90 * time.Second}}}
	states := map[string]Status{
		"":                  {Node: node.Status{Mail: mail.Status{Pending: 1, InboxUsed: 0.7}, Friends: []node.FriendStatus{{Up: true}}}},
		"cloned":            {Node: node.Status{Mail: mail.Status{Closed: &mail.Closed{Cloned: true}}}},
		"catching_up":       {Node: node.Status{Mail: mail.Status{Closed: behind}}},
		"name_conflict":     {Node: node.Status{Conflicts: []identity.Name{"smith"}}},
		"cut_off":           {Node: node.Status{Reach: directory.Reach{Nodes: 4, Usual: 24}}},
		"disk_failing":      {Store: client.StoreStatus{Error: "read-only"}},
		"disk_full":         {Node: node.Status{Mail: mail.Status{DiskFull: true}}},
		"in_memory":         {Store: client.StoreStatus{InMemory: true}},
		"inbox_full":        {Node: node.Status{Mail: mail.Status{InboxUsed: 1}}},
		"inbox_nearly_full": {Node: node.Status{Mail: mail.Status{InboxUsed: 0.8}}},
		"reader_stuck":      {Readers: []readers.State{{Backlog: mail.Backlog{Waited: readers.StuckAfter}}}},
		"friend_silent":     {Node: node.Status{Mail: mail.Status{MuteFriends: []identity.Name{"farm-3"}}}},
		"friend_outdated":   {Node: node.Status{Friends: []node.FriendStatus{{Name: "farm-3", Up: true, Outdated: true}}}},
		"forward_failing":   {Unforwarded: []string{"phone"}},
		"folder_failing":    {Unsound: []string{"reading the tokens"}},
		"person_lost":       {LostPeople: []string{"lost-3f09c2a1b7"}},
		"not_listening":     {Unserved: []string{"wifi"}},
		"one_copy":          {Node: node.Status{Mail: mail.Status{Pending: 1}}},
	}
	for _, code := range append(slices.Clone(warningCodes), "") {
		f := newFake()
		f.status = states[code]
		want := code
		if code == "one_copy" {
			want = "no_link one_copy"
		} else if code != "no_link" {
			f.status.Node.Friends = append(f.status.Node.Friends, node.FriendStatus{Up: true})
		}
		codes := convert(statusJSON(f.status).Warnings, func(w client.Warning) string { return w.Code })
		metrics := record(f, http.MethodGet, "/metrics", "right", nil).Body.String()
		if strings.Join(codes, " ") != want || code != "" && !strings.Contains(metrics, fmt.Sprintf("voltmesh_warning{code=%q} 1\n", code)) {
			t.Errorf("for %q the status has %q, and the metrics are:\n%s", code, codes, metrics)
		}
		if code == "catching_up" && !strings.Contains(metrics, `voltmesh_mail_awaited_silent_seconds{friend="farm-3"} 90`) {
			t.Errorf("the metrics name no friend:\n%s", metrics)
		}
	}
	for code, s := range map[string]Status{
		"catching_up":  {Node: node.Status{Mail: mail.Status{Withheld: true}}},
		"reader_stuck": {HeldUp: []HeldUp{{Person: "ana"}}},
	} {
		if got := statusJSON(s).Warnings; got[0].Code != code {
			t.Errorf("for another cause of %q the status has %v", code, got)
		}
	}
	refusal := explain(behind)
	for _, words := range []string{"its disk is empty", "farm-3 (silent for 1m30s)", "voltmesh friend give-up NAME"} {
		if !strings.Contains(refusal.Message, words) {
			t.Errorf("%q lacks %q", refusal.Message, words)
		}
	}
}

func TestEachWaitForADiskNamesItsRemedy(t *testing.T) {
	linked := []node.FriendStatus{{Up: true}}
	for remedy, s := range map[string]Status{
		"waiting mail is not sent: free some space, or mend":      {Store: client.StoreStatus{Error: "read-only"}},
		"farm-3; new mail can wait for them, so make room on one": {Node: node.Status{Mail: mail.Status{FullFriends: []identity.Name{"farm-3"}}}},
		"until you mend their disks or remove them":               {Node: node.Status{Mail: mail.Status{MuteFriends: []identity.Name{"farm-3"}}}},
	} {
		if s.Node.Friends = linked; !strings.Contains(s.Warnings()[0].Text, remedy) {
			t.Errorf("%q lacks %q", s.Warnings(), remedy)
		}
	}
}

func TestALackOfRoomNamesTheReadersThatHoldMail(t *testing.T) {
	for _, full := range []mail.Status{{DiskFull: true}, {InboxUsed: 1}} {
		s := Status{Node: node.Status{Mail: full}, Readers: []readers.State{{Name: "typo", Backlog: mail.Backlog{Messages: 7}}, {Name: "idle"}}}
		if text := s.Warnings()[0].Text; !strings.Contains(text, "readers: typo (7 unread);") {
			t.Errorf("got %q", text)
		}
		if s.Readers[0].Name = readers.Default; strings.Contains(s.Warnings()[0].Text, "reader") {
			t.Errorf("with only the default reader, got %q", s.Warnings()[0].Text)
		}
	}
}

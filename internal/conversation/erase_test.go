package conversation

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

func TestErasedConversationsStayErased(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	f.arrive("private")
	check(t, b.copyInbox())
	f.arrive("never copied")
	check(t, b.Erase())
	check(t, b.reopen().Erase())
	b = b.reopen()
	check(t, b.Begin())
	check(t, b.copyInbox())
	expect(t, b, "received never copied")

	check(t, os.WriteFile(string(b.file), []byte("damage\n"), 0o600))
	b = b.reopen()
	check(t, b.copyInbox())
	expect(t, b, "gap", "received never copied")
}

func TestRemovingAConversationCancelsItAndKeepsUnreadMail(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	f.arrive("read", "unread")
	check(t, b.copyInbox())
	check(t, b.MarkRead("b", []string{"0"}))
	check(t, say(b, "mistyped"))
	_, err := b.Say(mail.Offer{To: "c", Body: []byte("other"), IdempotencyKey: "other"})
	check(t, err)
	check(t, b.Remove("b"))
	b = b.reopen()
	check(t, b.copyInbox())
	check(t, b.copyOutcomes())
	expect(t, b, "received unread", "sent other")
	if f.outcomes["mistyped"].State != mail.Failed || f.outcomes["other"].State != mail.Pending {
		t.Errorf("the node has %v", f.outcomes)
	}
}

func TestEveryDeviceLearnsWhatWasReadAndWhatCameLate(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	f.arrive("one", "two")
	f.inbox[1].Age = time.Hour
	check(t, b.copyInbox())
	before, _ := b.Read("")
	check(t, b.MarkRead("b", strings.Fields("0 stranger")))
	if news, _ := b.Read(before.Cursor); len(news.Entries) != 1 || news.Entries[0].Kind != client.EntryRead || !slices.Equal(news.Entries[0].IDs, []string{"0"}) {
		t.Errorf("a device that follows got %+v", news.Entries)
	}
	if all := readAll(t, b.reopen()); all[0].Unread || !all[1].Unread || all[1].DelayS != 3600 {
		t.Errorf("a new device got %+v", all)
	}
}

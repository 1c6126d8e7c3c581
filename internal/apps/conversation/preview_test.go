package conversation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

func flooded(t *testing.T) (*Book, *fake) {
	b, f := newBook(t)
	b.limitTo(1 << 20)
	f.arrive(slices.Repeat([]string{strings.Repeat("x", mail.MaxBody)}, 30)...)
	check(t, errors.Join(b.Begin(), b.copyInbox()))
	return b, f
}

func lastPage(t *testing.T, b *Book) (page client.ConversationPage) {
	for page.More = true; page.More; {
		var err error
		page, err = b.Read(page.Cursor)
		check(t, err)
	}
	return page
}

func TestUrgentMailShowsBehindAFlood(t *testing.T) {
	b, f := flooded(t)
	before := lastPage(t, b)
	f.inbox = append(f.inbox, mail.Message{ID: "hello", From: "c"}, mail.Message{ID: "help", From: "c", Urgent: true, Body: []byte("fire")})
	for i := range 2 * maxPreviews {
		f.inbox = append(f.inbox, mail.Message{ID: fmt.Sprint("noise", i), From: "b", Urgent: true, Body: make([]byte, 600)})
	}
	check(t, b.copyInbox())
	page := lastPage(t, b)
	if w := page.UrgentWaiting; !page.Full || len(w) != 2 || string(w[0].Body) != "fire" || len(w[1].Body) != previewBytes {
		t.Fatalf("it has %d previews: %+v", len(w), page)
	}
	if page.Cursor == before.Cursor {
		t.Error("a page that waits is not woken")
	}
	var order []string
	for ; page.Unread > 0; page = lastPage(t, b) {
		for _, e := range readAll(t, b) {
			if !e.Unread {
				continue
			}
			if check(t, b.MarkRead(e.With, []string{e.ID})); e.With == "c" {
				order = append(order, e.ID)
			}
		}
		check(t, b.copyInbox())
	}
	if !slices.Equal(order, []string{"hello", "help"}) || len(page.UrgentWaiting) > 0 {
		t.Errorf("the conversation has %q, and %d previews are left", order, len(page.UrgentWaiting))
	}
}

func TestThePreviewsAreOfTheNewestSenders(t *testing.T) {
	b, f := flooded(t)
	for i := range maxPreviews + 5 {
		f.inbox = append(f.inbox, mail.Message{ID: "help", From: identity.Name(fmt.Sprint("home-", i)), Urgent: true})
	}
	check(t, b.copyInbox())
	if w := lastPage(t, b).UrgentWaiting; len(w) != maxPreviews || w[0].With != "home-5" {
		t.Errorf("it has %d previews", len(w))
	}
	if check(t, b.Erase()); len(lastPage(t, b).UrgentWaiting) > 0 {
		t.Error("they outlast an erasure")
	}
}

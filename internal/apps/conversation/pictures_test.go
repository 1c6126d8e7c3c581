package conversation

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

func TestPicturesPushOutOnlyPicturesThatHaveBeenShown(t *testing.T) {
	b, f := newBook(t)
	b.limitTo(256 << 10)
	check(t, b.Begin())
	arrive := func(id, kind string, size int, shown bool) {
		f.inbox = append(f.inbox, mail.Message{ID: id, From: "a", Body: make([]byte, size), Fields: mail.Fields{Type: kind}})
		if check(t, b.copyInbox()); shown {
			check(t, b.MarkRead("a", []string{id}))
		}
	}
	arrive("text", "", 10, true)
	arrive("unread", "image/jpeg", 20<<10, false)
	for i := range 30 {
		arrive(fmt.Sprint(i), "image/jpeg", 20<<10, true)
	}
	has := map[string]bool{}
	for _, e := range readAll(t, b) {
		has[e.ID] = true
	}
	if !has["text"] || !has["unread"] || !has["29"] || has["0"] || b.size > b.most {
		t.Errorf("%d bytes have %v", b.size, has)
	}
}

package main

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
)

func TestCancelsAcknowledgementsAndErasuresGiveTheirCopies(t *testing.T) {
	t.Parallel()
	ctx, town := t.Context(), line(t, 3)
	home := town[1]
	var reported []int
	c := home.api.WithCopies(func(copies int) { reported = append(reported, copies) })
	read := func() (cursor string) {
		home.do("send", home.name, "a note")
		page, err := c.Inbox(ctx, "", patience)
		check(t, err)
		return page.Cursor
	}
	gives := func(want int, what string, call func() error) {
		t.Helper()
		reported = nil
		if check(t, call()); !slices.Equal(reported, []int{want}) {
			t.Errorf("%s gave the copies %v, want %d", what, reported, want)
		}
	}
	for _, want := range []int{3, 2, 1} {
		eventually(t, "each friend that is on holds a letter", func() bool {
			accepted, err := c.Send(ctx, "absent", nil, client.SendOptions{})
			return err == nil && accepted.Copies == want
		})
		check(t, errors.Join(c.KeepConversations(ctx, true), c.AddPerson(ctx, "ana")))
		said, err := c.Say(ctx, "absent", []byte("hello"), client.SendOptions{})
		check(t, err)
		alert, err := c.StartAlert(ctx, "absent", []byte("boil water"), client.SendOptions{})
		check(t, err)
		cursor := read()
		for range 2 { // a repeat writes nothing, and must say the same
			gives(want, "a cancel", func() error { _, err := c.Cancel(ctx, said.ID, 0); return err })
			gives(want, "an alert's cancel", func() error { _, err := c.CancelAlert(ctx, alert.ID); return err })
			gives(want, "an acknowledgement", func() error { return c.Ack(ctx, cursor) })
		}
		gives(want, "a conversation's erasure", func() error { return c.RemoveConversation(ctx, "absent") })
		gives(want, "an erasure of all", func() error { return c.KeepConversations(ctx, false) })
		gives(want, "a person's removal", func() error { return c.RemovePerson(ctx, "ana") })

		read()
		for _, command := range [][]string{{"inbox", "--ack"}, {"cancel", strings.TrimSpace(home.do("send", "absent", "hello"))}} {
			_, warning, err := home.try("", command...)
			if check(t, err); strings.Contains(warning, "No friend has a copy") != (want == 1) {
				t.Errorf("with %d copies, %s says %q", want, command[0], warning)
			}
		}
		if want > 1 {
			town[2*(want-2)].kill()
		}
	}
}

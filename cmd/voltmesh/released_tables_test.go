package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/long"
)

// Earlier releases kept these in notes, which must read the same as rows, also when they come back from a friend.
func TestReadersPeopleAndAnswersOutlastTheUpgrade(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, commit := range []string{"9ca07a8", "0c78beb7", "bf5794b4"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			members, ctx := buildRelease(t, commit).town(2, [2]int{0, 1}), t.Context()
			office, home := members[0], members[1]
			first := func(api *client.Client) (page client.InboxPage) {
				eventually(t, "a message", func() bool { page, _ = api.Inbox(ctx, "", 0); return len(page.Messages) > 0 })
				return page
			}
			send := func(to, text, replyTo string) {
				accepted, err := home.api.Send(ctx, to, []byte(text), client.SendOptions{ReplyTo: replyTo})
				check(t, err)
				home.awaitOutcome(accepted.ID, client.Delivered, "")
			}
			for _, name := range []string{"ana", "ben", "cai"} {
				check(t, office.api.AddPerson(ctx, name))
			}
			check(t, office.api.RemovePerson(ctx, "ben"))
			alert, err := office.api.StartAlert(ctx, home.name, []byte("All well?"), client.SendOptions{Ask: []string{"Safe", "Help"}})
			check(t, err)
			send(office.name, "Help", first(home.api).Messages[0].ID)
			check(t, office.api.Ack(ctx, first(office.api).Cursor))
			send(office.name, "one", "")
			send("ana@"+office.name, "hers", "")
			for _, name := range []string{"idle", "old", "later"} {
				first(office.api.As(name))
			}
			first(office.api.For("ana").As("phone"))
			check(t, office.api.RemoveReader(ctx, "old"))
			check(t, office.api.As("pager").Ack(ctx, first(office.api.As("pager")).Cursor))

			expect := func(want string) {
				t.Helper()
				eventually(t, "it to open with its copies", func() bool {
					s, err := office.api.Status(ctx)
					return err == nil && s.Mail.CaughtUp && s.Mail.Covered
				})
				people, err := office.api.People(ctx)
				check(t, err)
				asked, err := office.api.Alert(ctx, alert.ID)
				check(t, err)
				got := asked.Recipients[0].Answer
				for _, p := range people {
					got += fmt.Sprint(" ", p.Name, ":", p.Unread)
				}
				for _, r := range office.status().Readers {
					got += fmt.Sprint(" ", r.Name, ":", r.Unread)
				}
				if got != want {
					t.Fatalf("%q, and not %q", got, want)
				}
			}
			office.end(syscall.SIGTERM)
			office.start()
			expect("Help ana:1 cai:0 default:1 idle:1 later:1 pager:0")
			check(t, office.api.For("ana").RemoveReader(ctx, "phone"))
			check(t, office.api.RemoveReader(ctx, "later"))
			check(t, office.api.RemovePerson(ctx, "cai"))
			expect("Help ana:1 default:1 idle:1 pager:0")
			office.kill()
			check(t, os.RemoveAll(filepath.Join(office.dir, "data")))
			office.start()
			expect("Help ana:1 default:1 idle:1 pager:0")
		})
	}
}

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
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

func (m *member) withToken(token string) *client.Client {
	address, _, err := folder.Access(m.dir)
	check(m.t, err)
	c := client.New(address, token)
	m.t.Cleanup(c.Close)
	return c
}

func (m *member) reopen(change func()) {
	m.kill()
	change()
	m.start()
	eventually(m.t, "its mail to open", func() bool { return m.status().Mail.CaughtUp })
}

func (m *member) loseDisk() {
	eventually(m.t, "the copies", func() bool { return m.status().Mail.Covered })
	m.reopen(func() { check(m.t, os.RemoveAll(filepath.Join(m.dir, folder.DataDir))) })
}

// holdsJust waits until an inbox has those bodies, and returns its page.
func holdsJust(t *testing.T, c *client.Client, bodies ...string) (page client.InboxPage) {
	t.Helper()
	eventually(t, fmt.Sprintf("an inbox with %.40q", bodies), func() bool {
		var err error
		page, err = c.Inbox(t.Context(), "", 0)
		for _, m := range page.Messages {
			if !slices.Contains(bodies, string(m.Body)) {
				t.Fatalf("an inbox that should have %q has %q", bodies, m.Body)
			}
		}
		return err == nil && len(page.Messages) == len(bodies)
	})
	return page
}

func showsJust(t *testing.T, c *client.Client, bodies ...string) {
	t.Helper()
	eventually(t, fmt.Sprintf("conversations with %q", bodies), func() bool {
		c.KeepConversations(t.Context(), true)
		page, err := c.Conversations(t.Context(), "", 0)
		shown := slices.DeleteFunc(page.Entries, func(e client.Entry) bool { return e.Body == nil })
		for _, e := range shown {
			if !slices.Contains(bodies, string(e.Body)) {
				t.Fatalf("conversations that should have %q have %q", bodies, e.Body)
			}
		}
		return err == nil && len(shown) == len(bodies)
	})
}

func statusOf[T any](_ T, err error) int {
	if refusal, is := errors.AsType[*client.Error](err); is {
		return refusal.StatusCode
	}
	return 0
}

func TestEachPersonKeepsHerOwnMailThroughLostAndOldDisks(t *testing.T) {
	t.Parallel()
	members, ctx := line(t, 2), t.Context()
	home, shelter := members[0], members[1]
	ana, bob := shelter.withToken(shelter.do("person", "add", "Ana")), shelter.withToken(shelter.do("person", "add", "bob"))
	shelter.refuses("already", "person", "add", "ana")
	for _, to := range []string{"ana@", "", "bob@"} {
		home.do("send", to+shelter.name, "for "+to, "--wait")
	}
	check(t, ana.KeepConversations(ctx, true))
	_, err := ana.Say(ctx, home.name, []byte("from ana"), client.SendOptions{})
	check(t, err)
	if m := holdsJust(t, home.api, "from ana").Messages[0]; m.FromPerson != "ana" || m.From != shelter.name {
		t.Errorf("it came as %+v", m)
	}
	check(t, shelter.api.Ack(ctx, holdsJust(t, shelter.api, "for ").Cursor))
	check(t, bob.Ack(ctx, holdsJust(t, bob, "for bob@").Cursor))
	old := filepath.Join(t.TempDir(), "old")
	for _, mishap := range []func(){func() { shelter.reopen(func() { check(t, os.CopyFS(old, os.DirFS(shelter.dir))) }) }, shelter.loseDisk} {
		mishap()
		holdsJust(t, ana, "for ana@")
		holdsJust(t, shelter.api.For("ana"), "for ana@")
		showsJust(t, ana, "for ana@", "from ana")
		for _, other := range []*client.Client{bob, shelter.api} {
			holdsJust(t, other)
			showsJust(t, other)
		}
	}
	holdsJust(t, shelter.api.As("archive"))
	holdsJust(t, bob.As("archive"))
	reader := shelter.withToken(shelter.do("token", "add", "all", "--can", "send,read,admin"))
	if statusOf(bob.For("ana").Inbox(ctx, "", 0)) != 403 || statusOf(reader.For("ana").Inbox(ctx, "", 0)) != 403 {
		t.Error("another token may name her")
	}

	shelter.do("person", "remove", "ana")
	if left := shelter.status().Mail.Unread; left != 0 {
		t.Errorf("she has left %d messages", left)
	}
	shelter.do("person", "add", "ana")
	home.do("send", "ana@"+shelter.name, "for the new one", "--wait")
	shelter.reopen(func() { check(t, errors.Join(os.RemoveAll(shelter.dir), os.Rename(old, shelter.dir))) })
	if got := statusOf(ana.Inbox(ctx, "", 0)); got != 401 {
		t.Errorf("a token that an old folder brought back got %d", got)
	}
	successor := shelter.withToken(shelter.do("person", "renew", "ana"))
	holdsJust(t, successor, "for the new one")
	showsJust(t, successor, "for the new one")
	check(t, folder.RevokePersonToken(shelter.dir, "ana")) // as after a restore, since no backup has it
	shelter.loseDisk()
	holdsJust(t, shelter.api)
	holdsJust(t, shelter.withToken(shelter.do("person", "renew", "ana")), "for the new one")
}

func TestAPersonSeesAndCancelsOnlyWhatSheSentAndHasOnlyHerShare(t *testing.T) {
	t.Parallel()
	shelter, ctx := line(t, 2)[0], t.Context()
	all := []*client.Client{shelter.withToken(shelter.do("person", "add", "ana")), shelter.withToken(shelter.do("person", "add", "bob")), shelter.api}
	var ids []string
	for i, c := range all {
		accepted, err := c.Send(ctx, "nobody", []byte{byte(i)}, client.SendOptions{IdempotencyKey: "same"})
		check(t, err)
		ids = append(ids, accepted.ID)
	}
	for i, c := range all {
		for j, id := range ids {
			if i != j && (statusOf(c.Sent(ctx, id, 0)) != 404 || statusOf(c.Cancel(ctx, id, 0)) != 404) {
				t.Errorf("%d has found the message of %d", i, j)
			}
		}
		if page, err := c.Outbox(ctx, ""); len(page.Messages) != 1 || page.Messages[0].ID != ids[i] || page.Messages[0].State != client.Pending {
			t.Errorf("the outbox of %d has %+v, %v", i, page, err)
		}
		_, err := c.Cancel(ctx, ids[i], 0)
		check(t, err)
		if page, err := c.Outcomes(ctx, "", patience); len(page.Outcomes) == 0 || slices.ContainsFunc(page.Outcomes, func(o client.Outcome) bool { return o.ID != ids[i] }) {
			t.Errorf("the outcomes of %d are %+v, %v", i, page, err)
		}
	}
	floods := []struct {
		to         string
		size, most int
		options    client.SendOptions
	}{{"nobody", 10, 24, client.SendOptions{Urgent: true}}, {"ana@" + shelter.name, 64 << 10, 64, client.SendOptions{}}, {"nobody", 64 << 10, 16, client.SendOptions{}}}
	for _, f := range floods {
		for taken := 0; statusOf(all[0].Send(ctx, f.to, make([]byte, f.size), f.options)) != 429; taken++ {
			if taken > f.most {
				t.Fatalf("%+v has no limit", f)
			}
		}
		_, err := all[1].Send(ctx, strings.Replace(f.to, "ana", "bob", 1), make([]byte, f.size), f.options)
		check(t, err)
	}
}

func TestMailForNobodyGoesToNobodyAndItsSenderIsTold(t *testing.T) {
	t.Parallel()
	members, ctx := line(t, 2), t.Context()
	home, shelter := members[0], members[1]
	eve := home.withToken(home.do("person", "add", "eve"))
	home.refuses("there is no such person at "+shelter.name, "send", "--person", "eve", "ana@"+shelter.name, "stray", "--wait")
	shelter.refuses("has no person of that name", "send", "ana@"+shelter.name, "from her own node")
	ana := shelter.withToken(shelter.do("person", "add", "ana"))
	shelter.reopen(func() {})
	home.reopen(func() {})
	eventually(t, "the outcome", func() bool {
		page, err := eve.Outcomes(ctx, "", 0)
		return err == nil && slices.ContainsFunc(page.Outcomes, func(o client.Outcome) bool { return o.Reason == client.Expired && o.NoSuchPerson })
	})
	home.do("send", "--person", "eve", "ana@"+shelter.name, "again", "--wait")
	holdsJust(t, ana, "again")
	for _, nobody := range []*client.Client{shelter.api, home.api, eve} {
		holdsJust(t, nobody)
	}
}

func TestASenderOn0c78beb7IsToldThatMailForNobodyHasExpired(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := buildRelease(t, "0c78beb7").town(2, [2]int{0, 1})
	home, shelter := members[0], members[1]
	shelter.kill()
	shelter.start()
	ana := shelter.withToken(shelter.do("person", "add", "ana"))
	stray, err := home.api.Send(t.Context(), "anna@"+shelter.name, []byte("stray"), client.SendOptions{Deadline: time.Hour})
	check(t, err)
	home.do("send", "ana@"+shelter.name, "hers", "--wait")
	eventually(t, "the failure", func() bool { sent, _ := home.api.Sent(t.Context(), stray.ID, 0); return sent.Reason == client.Expired })
	holdsJust(t, ana, "hers")
	holdsJust(t, shelter.api)
}

func TestForwardsAndStreamsGetOnlyTheMailThatTheyAreFor(t *testing.T) {
	t.Parallel()
	shelter := line(t, 2)[0]
	var got lockedBuffer
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var item struct{ Text string }
		json.NewDecoder(r.Body).Decode(&item)
		fmt.Fprintf(&got, "%s=%s ", r.URL.Path, item.Text)
	}))
	defer hook.Close()
	settings, err := os.OpenFile(filepath.Join(shelter.dir, folder.SettingsFile), os.O_APPEND|os.O_WRONLY, 0)
	check(t, err)
	fmt.Fprintf(settings, "\n[[forward]]\nname = 'own'\nwebhook = '%s/own'\n[[forward]]\nname = 'hers'\nperson = 'ana'\nwebhook = '%[1]s/ana'\n", hook.URL)
	check(t, settings.Close())
	address, own, err := folder.Access(shelter.dir)
	check(t, err)
	tokens := map[string]string{"": own, "ana@": shelter.do("person", "add", "ana"), "bob@": shelter.do("person", "add", "bob")}
	holdsJust(t, shelter.api.As("idle")) // so that the forwards free nothing
	holdsJust(t, shelter.api.For("ana").As("idle"))
	for to := range tokens {
		shelter.do("send", to+shelter.name, "for-"+to)
	}
	for to, token := range tokens {
		response, err := http.Get("http://:" + strings.TrimSpace(token) + "@" + address + "/mail/json?poll=1")
		check(t, err)
		events, _ := io.ReadAll(response.Body)
		if response.Body.Close(); bytes.Count(events, []byte("\n")) != 1 || !bytes.Contains(events, []byte(`"for-`+to+`"`)) {
			t.Errorf("the stream of %q has %s", to, events)
		}
	}
	eventually(t, "both forwards", func() bool { return len(strings.Fields(got.String())) == 2 })
	shelter.do("person", "remove", "ana")
	shelter.do("person", "add", "ana")
	shelter.do("send", "ana@"+shelter.name, "new")
	eventually(t, "the old forward to stop", func() bool { return strings.Contains(fmt.Sprint(shelter.status().Warnings), "has passed on") })
	if all := slices.Sorted(strings.FieldsSeq(got.String())); !slices.Equal(all, []string{"/ana=for-ana@", "/own=for-"}) {
		t.Errorf("the server got %q", all)
	}
}

func TestARollCallOutlivesAnAcknowledgementAKillAndALostDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members, ctx, list := line(t, 4), t.Context(), filepath.Join(t.TempDir(), "list")
	office := members[0]
	check(t, os.WriteFile(list, []byte("off\nnode-3\nnode-1\nnode-2\n"), 0o600))
	office.refuses("given twice", "send", "--to-list", list, "safe?", "--ask", "a,a")
	office.do("send", "--to-list", list, "safe?", "--ask", "Safe, =Help")
	asked := func(home int) string { return holdsJust(t, members[home].api, "safe?").Messages[0].ID }
	answer := func(home int, id, text string) {
		members[home].do("send", office.name, "--reply-to", id, text, "--wait")
	}
	answer(1, asked(1), "safe\n")
	answer(2, asked(2), "Safe")
	answer(2, asked(2), "=Help")
	answer(3, asked(1), "=Help") // another's question
	answer(3, asked(3), "who asks?")
	for _, mishap := range []func(){
		func() {
			check(t, office.api.Ack(ctx, holdsJust(t, office.api, "safe\n", "Safe", "=Help", "=Help", "who asks?").Cursor))
			office.reopen(func() {})
		},
		office.loseDisk,
	} {
		if mishap(); office.do("tally") != "node-2\t=Help\nnode-3\t(may need help: wrote without choosing)\nnode-1\tSafe\noff\t(not reached)" {
			t.Fatal(office.do("tally"))
		}
	}
	office.do("tally", "--ask-again")
	answer(3, holdsJust(t, members[3].api, "safe?", "safe?").Messages[1].ID, "Safe")
	asked(1)
	const want = "node,answer,standing,state,reason\nnode-2,'=Help,answered,delivered,\nnode-3,Safe,answered,delivered,\nnode-1,Safe,answered,delivered,\noff,,not reached,pending,"
	var a client.Alert
	check(t, json.Unmarshal([]byte(office.do("tally", "--json")), &a))
	if got := office.do("tally", "--csv"); got != want || !maps.Equal(a.Answers, map[string]int{"Safe": 2, "=Help": 1}) || a.Unreached != 1 {
		t.Errorf("%s\n%+v", got, a)
	}
}

func TestATallyKnowsWhomAskingAgainHasReachedOrStillTries(t *testing.T) {
	t.Parallel()
	members, ctx := line(t, 3), t.Context()
	office, home := members[0], members[2]
	home.kill()
	first, err := office.api.StartAlert(ctx, home.name, []byte("safe?"), client.SendOptions{Ask: []string{"Safe", "Help"}})
	check(t, err)
	office.do("cancel", first.ID)
	eventually(t, "the first question to fail", func() bool { a, _ := office.api.Alert(ctx, first.ID); return a.Failed == 1 })
	second := office.do("tally", "--ask-again")
	if third := office.do("tally", "--ask-again"); third != "" {
		t.Errorf("%s asks a name to which %s is on its way", third, second)
	}
	home.start()
	eventually(t, "the second to arrive", func() bool { a, _ := office.api.Alert(ctx, second); return a.Delivered == 1 })
	a, err := office.api.Alert(ctx, first.ID)
	if got := office.do("tally"); err != nil || got != home.name+"\t(not answered)" || a.Unanswered != 1 || a.Unreached != 0 {
		t.Errorf("%s\n%+v, %v", got, a, err)
	}
}

// TestPeopleInABrowser gives internal/apps/page/browser a shelter, a home and an office.
func TestPeopleInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority, members := newAuthority(t), map[string]*member{}
	for _, name := range []string{"office", "shelter", "home"} {
		if members[name] = enroll(authority, name); name != "office" {
			befriend(members["office"], members[name])
		}
	}
	browse(t, "people.test.js", members)
}

func TestRenewIsAdvisedOnlyForAPersonWhoExists(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	home, shelter := members[0], members[1]
	shelter.do("person", "add", "ana")
	shelter.refuses("person renew ana", "person", "add", "ana")
	home.kill()
	shelter.do("person", "remove", "ana")
	if _, said, err := shelter.try("", "person", "add", "ana"); err == nil || !strings.Contains(said, "no friend has stored") || strings.Contains(said, "renew") {
		t.Errorf("with its friend off, giving the name again got %v: %s", err, said)
	}
	shelter.do("friend", "remove", home.name)
	eventually(t, "a node with no friends to give it again", func() bool {
		_, _, err := shelter.try("", "person", "add", "ana")
		return err == nil
	})
}

func TestTheOwnersOutboxSaysThatPeoplesMailWaits(t *testing.T) {
	t.Parallel()
	shelter := line(t, 2)[0]
	shelter.do("person", "add", "ana")
	shelter.do("person", "add", "bob")
	shelter.do("send", "--person", "ana", "off", "hello")
	if listed, said, err := shelter.try("", "outbox"); err != nil || listed != "" || strings.Contains(said, "Nothing") || !strings.Contains(said, ": ana.") {
		t.Errorf("the owner gets %q and %q, %v", listed, said, err)
	}
	var names strings.Builder
	for i := range 9000 {
		fmt.Fprintln(&names, fmt.Sprint("away-", i))
	}
	alert, err := shelter.api.StartAlert(t.Context(), names.String(), []byte("flood"), client.SendOptions{})
	check(t, err)
	if _, said, err := shelter.try("", "outbox"); err != nil || !strings.Contains(said, alert.ID) {
		t.Errorf("with an alert's unsent names, the owner gets %q, %v", said, err)
	}
	if _, said, err := shelter.try("", "outbox", "--person", "bob"); err != nil || !strings.Contains(said, "Nothing is waiting") {
		t.Errorf("for bob it says %q, %v", said, err)
	}
}

func TestTheListOfPeopleSaysWhoseInboxIsFull(t *testing.T) {
	t.Parallel()
	shelter := line(t, 2)[0]
	shelter.do("person", "add", "ana")
	shelter.do("person", "add", "bob")
	for full := false; !full; {
		_, err := shelter.api.Send(t.Context(), "ana@"+shelter.name, make([]byte, 64<<10), client.SendOptions{})
		full = err != nil
	}
	if _, said, err := shelter.try("", "person", "list"); err != nil || !strings.Contains(said, "of ana is full") || strings.Contains(said, "bob") {
		t.Errorf("it says %q, %v", said, err)
	}
}

func TestOneInboxCommandRunsAtATimeForEachPerson(t *testing.T) {
	t.Parallel()
	shelter := line(t, 2)[0]
	shelter.do("person", "add", "ana")
	shelter.do("person", "add", "bob")
	owners, err := folder.ClaimInbox(shelter.dir)
	check(t, err)
	shelter.do("inbox", "--ack", "--person", "ana")
	owners()
	hers, err := folder.ClaimReader(shelter.dir, "ana's default")
	check(t, err)
	defer hers()
	shelter.refuses("another", "inbox", "--ack", "--person", "Ana")
	shelter.do("inbox", "--ack", "--person", "bob")
	shelter.do("inbox", "--ack")
}

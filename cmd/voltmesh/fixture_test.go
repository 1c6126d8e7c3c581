package main

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/migrate/format1"
)

var fixtureFile = flag.String("fixture", "", "write the fixture of a release to this file; -program must be that release")

// A diarist plays the clients of the fixture's network, and notes what they know.
type diarist struct {
	*testing.T
	story fixture.Story
}

const week = 7 * 24 * time.Hour

func (d *diarist) view(m *member) *fixture.View { return d.story.Nodes[m.name] }

// offer gives a key to every text that ends in "!".
func (d *diarist) offer(from *member, to, text string, deadline time.Duration) client.Message {
	options, send := client.SendOptions{Deadline: deadline, Urgent: strings.HasPrefix(text, "urgent")}, from.api.Send
	if strings.HasSuffix(text, "!") {
		options.IdempotencyKey = "key of " + text
	}
	if strings.HasPrefix(text, "page") {
		send = from.api.Say
	}
	accepted, err := send(d.Context(), to, []byte(text), options)
	check(d, err)
	d.view(from).Sent[accepted.ID] = client.Outcome{}
	if from.name == fixture.Shelter && options.IdempotencyKey != "" {
		d.story.Keyed = append(d.story.Keyed, fixture.Offer{To: to, Body: text, Key: options.IdempotencyKey, ID: accepted.ID})
	}
	return client.Message{ID: accepted.ID, From: from.name, Body: []byte(text)}
}

func (m *member) awaitOutcome(id string, state client.State, reason client.Reason) {
	m.t.Helper()
	eventually(m.t, fmt.Sprint(id, " to be ", state, " ", reason), func() bool {
		o, err := m.api.Sent(m.t.Context(), id, 0)
		return err == nil && o.State == state && o.Reason == reason
	})
}

func (d *diarist) deliver(from, to *member, texts ...string) {
	for _, text := range texts {
		from.awaitOutcome(d.offer(from, to.name, text, week).ID, client.Delivered, "")
	}
}

// alert has one name that gets the alert, and one that nobody has.
func (d *diarist) alert(from, to *member) {
	alert, err := from.api.StartAlert(d.Context(), to.name+"\nnobody\n", []byte("boil water"), client.SendOptions{Deadline: week, Urgent: true})
	check(d, err)
	eventually(d, "the alert", func() bool {
		d.story.Alert, err = from.api.Alert(d.Context(), alert.ID)
		return err == nil && d.story.Alert.Delivered == 1 && d.story.Alert.Pending == 1
	})
}

func (d *diarist) firstUnread(m, from *member) string {
	page, err := m.api.Conversations(d.Context(), "", 0)
	check(d, err)
	return page.Entries[slices.IndexFunc(page.Entries, func(e client.Entry) bool { return e.Unread && e.With == from.name })].ID
}

// save reads both feeds to their ends, keeps the cursors, and returns the inbox's.
func (d *diarist) save(m *member) string {
	inbox, err := m.api.Inbox(d.Context(), "", 0)
	check(d, err)
	outcomes, err := m.api.Outcomes(d.Context(), "", 0)
	check(d, err)
	d.view(m).Inbox[inbox.Cursor], d.view(m).Outcomes[outcomes.Cursor] = nil, nil
	return inbox.Cursor
}

func (d *diarist) settle(members ...*member) {
	for _, m := range members {
		eventually(d, m.name+" to settle", func() bool {
			s := m.status()
			return s.Mail.CaughtUp && s.Mail.Covered && s.Settled
		})
	}
	time.Sleep(3 * time.Second)
}

// leave notes the node's last answers, and kills it.
func (d *diarist) leave(m *member) {
	d.save(m)
	v := d.view(m)
	for cursor := range v.Inbox {
		page, err := m.api.Inbox(d.Context(), cursor, 0)
		check(d, err)
		v.Inbox[cursor] = page.Messages
	}
	for cursor := range v.Outcomes {
		page, err := m.api.Outcomes(d.Context(), cursor, 0)
		check(d, err)
		v.Outcomes[cursor] = page.Outcomes
	}
	for id := range v.Sent {
		o, err := m.api.Sent(d.Context(), id, 0)
		check(d, err)
		v.Sent[id] = o
	}
	page, err := m.api.Conversations(d.Context(), "", 0)
	check(d, err)
	v.Conversation = page.Entries
	m.kill()
}

// Run it as: go test ./cmd/voltmesh -run MakeTheFixture -program RELEASED -fixture $PWD/internal/lab/fixture/testdata/FILE.zip
func TestMakeTheFixtureOfARelease(t *testing.T) {
	if *fixtureFile == "" {
		t.Skip("it needs -fixture, and a release as -program")
	}
	d := &diarist{t, fixture.Story{Nodes: map[string]*fixture.View{}}}
	authority := newAuthority(t)
	var all []*member
	for _, name := range fixture.Names {
		all = append(all, enroll(authority, name))
		d.story.Nodes[name] = &fixture.View{
			Inbox: map[string][]client.Message{"": nil}, Outcomes: map[string][]client.Outcome{"": nil}, Sent: map[string]client.Outcome{},
		}
	}
	clinic, shelter, mast, farm := all[0], all[1], all[2], all[3]
	for _, pair := range [][2]*member{{clinic, mast}, {clinic, farm}, {shelter, mast}, {shelter, farm}, {mast, farm}} {
		befriend(pair[0], pair[1])
	}
	for _, m := range all {
		m.start()
	}
	d.settle(all...)
	check(t, clinic.api.KeepConversations(t.Context(), true))
	check(t, shelter.api.KeepConversations(t.Context(), true))

	// Mail to oneself has a series of its own, so these cursors, and the acknowledgement, do not pass a prefix.
	d.deliver(shelter, clinic, "acknowledged", "acknowledged!", "page: acknowledged")
	d.deliver(clinic, clinic, "acknowledged note", "acknowledged note!")
	check(t, clinic.api.Ack(t.Context(), d.save(clinic)))
	d.deliver(shelter, clinic, "read", "read!")
	d.deliver(clinic, clinic, "read note")
	d.save(clinic)
	d.save(shelter)
	d.deliver(shelter, clinic, "unread", "urgent and unread!", "", strings.Repeat("a long body ", 5000))
	d.deliver(clinic, clinic, "unread note", "unread note!")
	d.deliver(clinic, shelter, "page: an answer", "an answer!")
	d.deliver(mast, farm, "before the loss", "before the loss!")
	d.deliver(farm, clinic, "from the farm")
	d.save(farm)

	// The farm loses its disk. The clinic is off for a while, so a letter expires, and its inbox gets a second boot.
	d.settle(all...)
	farm.kill()
	check(t, os.RemoveAll(filepath.Join(farm.dir, "data")))
	farm.start()
	d.settle(all...)
	d.deliver(mast, farm, "after the loss")
	clinic.kill()
	late := d.offer(shelter, clinic.name, "too late!", time.Second)
	shelter.awaitOutcome(late.ID, client.Failed, client.Unconfirmed)
	d.save(shelter)
	clinic.start()
	shelter.awaitOutcome(late.ID, client.Failed, client.Expired)
	d.deliver(shelter, clinic, "second boot")
	d.deliver(clinic, clinic, "second boot's note")
	d.save(clinic)
	d.deliver(farm, clinic, "from the farm again!")
	d.offer(shelter, "nobody", "mistyped", time.Second)
	d.settle(all...)

	if _, err := mast.api.Alerts(t.Context()); err == nil { // only the later releases have these
		d.alert(mast, farm)
		d.story.Revoked = enroll(authority, "stolen").name
		mast.do("announce", authority.do("network", "revoke", d.story.Revoked))
		d.story.Read = d.firstUnread(clinic, shelter)
		check(t, clinic.api.MarkRead(t.Context(), shelter.name, []string{d.story.Read}))
		d.settle(all...)
	}

	// Three letters wait for the clinic's disk, and are taken when their sender is no longer there for the receipt.
	d.deliver(shelter, clinic, "the last with a receipt")
	slowDisk := exec.Command("strace", "-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=1s", "-p", fmt.Sprint(clinic.process.Process.Pid))
	check(t, slowDisk.Start())
	time.Sleep(time.Second)
	for _, text := range []string{"taken", "taken!", "page: taken"} {
		d.story.Taken = append(d.story.Taken, d.offer(shelter, clinic.name, text, week))
	}
	time.Sleep(400 * time.Millisecond)
	shelter.kill()
	check(t, slowDisk.Process.Signal(syscall.SIGTERM))
	slowDisk.Wait()
	eventually(t, "the three letters", func() bool { return strings.Contains(clinic.do("inbox"), "page: taken") })
	d.settle(clinic)
	d.leave(clinic)

	// Each boot of the shelter begins another stream. After a crash, it can't tell whether the last letters had left.
	time.Sleep(10 * time.Second) // for the receipts to be dropped
	shelter.start()
	d.settle(shelter)
	d.story.Unsent = append(d.story.Unsent, d.offer(shelter, clinic.name, "unsent", week))
	d.story.Overdue = d.offer(shelter, clinic.name, "overdue", 3*time.Second).ID
	shelter.kill()
	shelter.start()
	d.settle(shelter)
	for _, text := range []string{"unsent!", "page: unsent", "urgent and unsent"} {
		d.story.Unsent = append(d.story.Unsent, d.offer(shelter, clinic.name, text, week))
	}
	shelter.awaitOutcome(d.story.Overdue, client.Failed, client.Unconfirmed)
	_, err := os.Stat(filepath.Join(clinic.dir, "data", format1.FileName))
	firstRelease := err == nil
	if !firstRelease { // the farm's refusal cannot reach its friend the clinic
		farm.kill()
		d.story.Stopped = d.offer(shelter, farm.name, "stopped", time.Second).ID
		shelter.awaitOutcome(d.story.Stopped, client.Failed, client.Unconfirmed)
		farm.start()
		eventually(t, "the refusal", func() bool { return strings.Contains(shelter.do("outbox", "--json"), `"friends"`) })
	}
	d.settle(shelter)
	d.leave(shelter)
	d.leave(mast)
	d.leave(farm)
	d.story.Ended = time.Now().UTC()

	dir := t.TempDir()
	for _, m := range all {
		check(t, os.CopyFS(filepath.Join(dir, m.name), os.DirFS(m.dir)))
	}
	if firstRelease {
		for _, name := range []string{fixture.DoubtFile, fixture.WipedFile} {
			clinic.start()
			eventually(t, "the clinic to open alone", func() bool { return clinic.status().Mail.CaughtUp })
			time.Sleep(time.Second)
			clinic.kill()
			check(t, os.Rename(filepath.Join(clinic.dir, "data", format1.FileName), filepath.Join(dir, name)))
		}
	}
	story, err := json.MarshalIndent(d.story, "", " ")
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, fixture.StoryFile), story, 0o600))
	file, err := os.Create(*fixtureFile)
	check(t, err)
	defer file.Close()
	archive := zip.NewWriter(file)
	check(t, archive.AddFS(os.DirFS(dir)))
	check(t, archive.Close())
}

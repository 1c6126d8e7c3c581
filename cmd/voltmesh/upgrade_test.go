package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/lab/fixture"
)

var released = flag.String("released", "", "a build of voltmesh at commit e73af8b, for the test of a rolling upgrade")

// unpackTown returns the nodes of a fixture, on free ports. None is running.
func unpackTown(t *testing.T, town fixture.Town) (members []*member) {
	dir := t.TempDir()
	check(t, town.Unpack(dir))
	var moves []string
	for _, name := range fixture.Names {
		m := &member{place: place{t, filepath.Join(dir, name)}, name: name, listen: freeAddress()}
		n, err := folder.Load(m.dir)
		check(t, err)
		members, moves = append(members, m), append(moves, n.Listen, m.listen, n.API, freeAddress())
	}
	for _, m := range members {
		settings, err := os.ReadFile(filepath.Join(m.dir, "voltmesh.toml"))
		check(t, err)
		m.edit("voltmesh.toml", string(settings), strings.NewReplacer(moves...).Replace(string(settings)))
		m.api, err = client.Open(m.dir)
		check(t, err)
		t.Cleanup(func() {
			m.kill()
			if t.Failed() {
				t.Logf("%s:\n%s", m.name, m.log.String())
			}
		})
	}
	return members
}

func (m *member) awaitConversion() {
	m.t.Helper()
	eventually(m.t, m.name+" to remove its old store", func() bool {
		_, err := os.Stat(filepath.Join(m.dir, folder.DataDir, format1.FileName))
		return err != nil && m.status().Mail.CaughtUp
	})
}

func sameMessage(a, b client.Message) bool { return a.ID == b.ID && string(a.Body) == string(b.Body) }

// By the time of day the fixture's unsent letters may have expired. The tests of internal/upgrade set the clock.
func TestTheFoldersOfTheFirstReleaseAreTakenOver(t *testing.T) {
	t.Parallel()
	story, members := fixture.Format1.Read(), unpackTown(t, fixture.Format1)
	clinic, shelter := members[0], members[1]
	for _, m := range members {
		for _, wait := range []time.Duration{2, 5, 10, 20} { // each is a crash at some step of the start
			m.process = exec.Command(binary, "run", "--dir", m.dir)
			check(t, m.process.Start())
			time.Sleep(wait * time.Millisecond)
			m.kill()
		}
		m.start()
	}
	for _, m := range members {
		m.awaitConversion()
	}
	var arrived []client.Message
	for _, m := range story.Taken {
		shelter.awaitOutcome(m.ID, client.Delivered, "")
	}
	for _, m := range story.Unsent {
		eventually(t, "an outcome", func() bool {
			o, err := shelter.api.Sent(t.Context(), m.ID, time.Second)
			if o.State == client.Delivered {
				arrived = append(arrived, m)
			}
			return err == nil && (o.State == client.Delivered || o.Reason == client.Expired)
		})
	}
	for cursor, old := range story.Nodes[fixture.Clinic].Inbox {
		page, err := clinic.api.Inbox(t.Context(), cursor, 0)
		check(t, err)
		if want := slices.Concat(old, arrived); !slices.EqualFunc(page.Messages, want, sameMessage) {
			t.Errorf("a saved cursor gets %d messages, want %d", len(page.Messages), len(want))
		}
	}
	// The shelter's page had two letters whose outcomes it now hears.
	for m, news := range map[*member]int{clinic: len(arrived), shelter: 2} {
		old := story.Nodes[m.name].Conversation
		for i := range old { // that release did not record what was read
			old[i].Unread = old[i].Kind == client.EntryReceived
		}
		eventually(t, m.name+"'s conversations", func() bool {
			page, err := m.api.Conversations(t.Context(), "", 0)
			check(t, err)
			entries := slices.DeleteFunc(page.Entries, func(e client.Entry) bool { return e.Reason == client.Unconfirmed })
			return len(entries) == len(old)+news && reflect.DeepEqual(entries[:len(old)], old)
		})
	}
}

func TestAnOldStoreThatIsPutBackIsNoticed(t *testing.T) {
	t.Parallel()
	members := unpackTown(t, fixture.Format1)
	clinic := members[0]
	for _, m := range members {
		m.start()
	}
	clinic.awaitConversion()
	members[1].awaitOutcome(fixture.Format1.Read().Overdue, client.Failed, client.Expired)
	members[1].kill()
	members[2].do("send", clinic.name, "since", "--wait")
	clinic.do("inbox", "--ack")
	clinic.kill()
	data := filepath.Join(clinic.dir, folder.DataDir)
	check(t, os.RemoveAll(data))
	check(t, os.Mkdir(data, 0o700))
	check(t, os.WriteFile(filepath.Join(data, format1.FileName), fixture.Format1.File("clinic/data/"+format1.FileName), 0o600))
	clinic.start()
	clinic.awaitConversion()
	if !strings.Contains(clinic.log.String(), "has run with a later one") {
		t.Error("the log does not say so")
	}
	clinic.expectInbox()
}

// A correspondent is a node's client. It offers keyed and plain letters in turn, and reads with a cursor.
type correspondent struct {
	*member
	accepted map[string][]string // ids by destination; a plain offer whose answer was lost is left out
	read     []client.Message
	outcomes map[string][]client.Outcome
}

func (c *correspondent) write(ctx context.Context, to []*correspondent) {
	for n := 0; ctx.Err() == nil; n++ {
		name, options := to[n/2%len(to)].name, client.SendOptions{}
		if n%2 == 0 {
			options.IdempotencyKey = fmt.Sprint(n)
		}
		body := fmt.Appendf(nil, "%08d%*s", n, n%7*300, "")
		for again := true; again; time.Sleep(10 * time.Millisecond) {
			accepted, err := c.api.Send(c.t.Context(), name, body, options)
			if err == nil {
				c.accepted[name] = append(c.accepted[name], accepted.ID)
			}
			again = err != nil && options.IdempotencyKey != "" && c.t.Context().Err() == nil
		}
	}
}

func (c *correspondent) follow(ctx context.Context) {
	var inbox, outcomes string
	for n := 0; ctx.Err() == nil; n++ {
		time.Sleep(300 * time.Millisecond)
		if page, err := c.api.Inbox(ctx, inbox, 0); err == nil {
			c.read, inbox = append(c.read, page.Messages...), page.Cursor
		}
		if page, err := c.api.Outcomes(ctx, outcomes, 0); err == nil {
			outcomes = page.Cursor
			for _, o := range page.Outcomes {
				c.outcomes[o.ID] = append(c.outcomes[o.ID], o)
			}
		}
		if n%10 == 9 {
			c.api.Ack(ctx, inbox)
		}
	}
}

func TestARollingUpgradeUnderTraffic(t *testing.T) {
	if *released == "" {
		t.Skip("it needs -released")
	}
	current := binary
	binary = *released // no other test runs beside this one
	defer func() { binary = current }()
	members := line(t, 5)
	befriend(members[0], members[4])
	befriend(members[1], members[3])
	var all []*correspondent
	for _, m := range members {
		eventually(t, "every link", func() bool {
			s := m.status()
			return s.Settled && s.Mail.Covered && !slices.ContainsFunc(s.Friends, func(f client.FriendStatus) bool { return !f.Up })
		})
		all = append(all, &correspondent{member: m, accepted: map[string][]string{}, outcomes: map[string][]client.Outcome{}})
	}
	binary = current
	writing, stopWriting := context.WithCancel(t.Context())
	reading, stopReading := context.WithCancel(t.Context())
	defer stopWriting()
	defer stopReading()
	var writers, readers sync.WaitGroup
	for _, c := range all {
		writers.Go(func() { c.write(writing, all) })
		readers.Go(func() { c.follow(reading) })
	}
	order := rand.Perm(len(all))
	t.Log("the order is", order)
	for n, i := range order {
		time.Sleep(4 * time.Second)
		all[i].end([]os.Signal{syscall.SIGKILL, syscall.SIGTERM}[n%2])
		all[i].start()
	}
	time.Sleep(4 * time.Second)
	stopWriting()
	writers.Wait()
	for _, c := range all {
		c.awaitConversion()
		eventually(t, c.name+"'s outbox to empty", func() bool { return c.status().Mail.Pending == 0 })
	}
	time.Sleep(3 * time.Second)
	stopReading()
	readers.Wait()

	total := 0
	for _, to := range all {
		last, seen := map[string]string{}, map[string]bool{}
		for _, m := range to.read {
			if n := string(m.Body[:8]); n <= last[m.From] {
				t.Errorf("%s read %s of %s after %s", to.name, n, m.From, last[m.From])
			}
			last[m.From], seen[m.ID] = string(m.Body[:8]), true
		}
		for _, from := range all {
			for _, id := range from.accepted[to.name] {
				total++
				if told := from.outcomes[id]; !seen[id] || len(told) != 1 || told[0].State != client.Delivered {
					t.Fatalf("%s to %s: read %v, outcomes %v", id, to.name, seen[id], told)
				}
			}
		}
	}
	t.Log(total, "letters were accepted")
}

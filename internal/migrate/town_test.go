package migrate_test

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/node"
)

const (
	clinic, shelter, mast, farm identity.Name = fixture.Clinic, fixture.Shelter, fixture.Mast, fixture.Farm

	// patience is the 30 s within which delivery must resume, after the 10 s that a node may take to open.
	patience = 40 * time.Second
)

var (
	story = fixture.Format1.Read()
	all   = []identity.Name{clinic, shelter, mast, farm}
	selfs []identity.Self // of format 1
)

// A town is the fixture's network in the simulator. A node that still runs format 1 is one that is off.
type town struct {
	testing.TB
	*sim.Network
	story fixture.Story
}

func storeOf(name identity.Name) []byte {
	return fixture.Format1.File(string(name) + "/data/" + format1.FileName)
}

func unpack(t *testing.T, folders fixture.Town) (dir string, selfs []identity.Self) {
	dir = t.TempDir()
	if err := folders.Unpack(dir); err != nil {
		t.Fatal(err)
	}
	for _, name := range fixture.Names {
		n, err := folder.Load(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		m := n.Membership
		selfs = append(selfs, identity.Self{Keys: identity.NewKeys(n.Seed), Certificate: m.Certificate, Authority: m.Network.Authority})
	}
	return dir, selfs
}

func newTown(t *testing.T, seed int) town {
	if selfs == nil {
		_, selfs = unpack(t, fixture.Format1)
	}
	w := darkTown(t, seed, story, selfs)
	for _, name := range all {
		w.put(name, storeOf(name))
	}
	return w
}

func darkTown(t *testing.T, seed int, story fixture.Story, selfs []identity.Self) town {
	var links []sim.Link
	for _, pair := range [][2]identity.Name{{clinic, mast}, {clinic, farm}, {shelter, mast}, {shelter, farm}, {mast, farm}} {
		links = append(links, sim.Link{A: pair[0], B: pair[1], Conditions: radio.Conditions{Delay: 5 * time.Millisecond, KbitPerS: 2000}})
	}
	net, err := sim.New(links, sim.Options{Seed: uint64(seed)})
	if err != nil {
		t.Fatal(err)
	}
	for i, name := range all {
		net.Kill(name)
		net.SetIdentity(selfs[i])
		net.SetClock(name, story.Ended.Add(time.Hour), false)
		net.IgnoreInbox(name, true)
	}
	return town{t, net, story}
}

// put gives a node a store of format 1, with any further records.
func (w town) put(name identity.Name, file []byte, more ...format1.Record) {
	w.PutFormat1(name, w.reader(file, more...))
}

func (w town) reader(file []byte, more ...format1.Record) func() *format1.Store {
	return func() *format1.Store {
		s := format1.Read(bytes.NewReader(file), int64(len(file)))
		for _, rec := range more {
			if err := s.Add(rec, true); err != nil {
				w.Fatal(err)
			}
		}
		s.Sum += uint64(len(more))
		return s
	}
}

// putBack is put for a node that has run with the present format, which it notices.
func (w town) putBack(name identity.Name, file []byte, more ...format1.Record) {
	w.Kill(name)
	w.put(name, file, more...)
	w.Snapshot(name)
	w.Rollback(name)
	w.SetFormat1(name, w.reader(file, more...))
	w.Start(name)
}

func (w town) start(names ...identity.Name) {
	for _, name := range names {
		w.Start(name)
	}
}

func (w town) wipe(name identity.Name) {
	w.Kill(name)
	w.Wipe(name)
	w.Start(name)
}

// runToWrite runs until a node has begun that many more writes. It reports false if that does not happen.
func (w town) runToWrite(name identity.Name, n int) bool {
	if n > 200 {
		w.Fatal("the node never stops writing")
	}
	for until, end := w.Writes(name)+n, w.Now()+15*time.Second; w.Writes(name) < until; w.Run(200 * time.Microsecond) {
		if w.Now() > end {
			return false
		}
	}
	return true
}

// A reader keeps a cursor, and has a line for each thing that it was shown.
type reader struct {
	recovered []string // of its lines
	cursor    string
	lines     []string
}

func line(id string, body []byte) string { return fmt.Sprintf("%s %.20q %d", id, body, len(body)) }

func messageLines(lists ...[]client.Message) (lines []string) {
	for _, m := range slices.Concat(lists...) {
		lines = append(lines, line(m.ID, m.Body))
	}
	return lines
}

func outcomeLine(o mail.Outcome) string {
	return fmt.Sprintf("%s %s %s %s", o.ID, o.To, o.State, o.Reason)
}

func outcomeLines(list []client.Outcome) (lines []string) {
	for _, o := range list {
		lines = append(lines, fmt.Sprintf("%s %s %s %s", o.ID, o.To, o.State, o.Reason))
	}
	return lines
}

// readPage reports whether there was anything.
func (w town) readPage(name identity.Name, feed format1.Feed, r *reader, limit int) bool {
	before := len(r.lines)
	w.Do(name, func(n *node.Node, now time.Duration) {
		var cursor string
		var err error
		if feed == format1.Inbox {
			var list []mail.Message
			list, cursor, err = n.Inbox(now, r.cursor, limit)
			for _, m := range list {
				r.lines = append(r.lines, line(m.ID, m.Body))
				if m.Recovered {
					r.recovered = append(r.recovered, line(m.ID, m.Body))
				}
			}
		} else {
			var list []mail.Outcome
			list, cursor, err = n.Outcomes(now, r.cursor, limit)
			for _, o := range list {
				r.lines = append(r.lines, outcomeLine(o))
			}
		}
		if err == nil {
			r.cursor = cursor
		} else if !errors.Is(err, mail.ErrCatchingUp) {
			w.Fatal(err)
		}
	})
	if len(r.lines) > before+limit {
		w.Fatal("the page is too long")
	}
	return len(r.lines) > before
}

func (w town) read(name identity.Name, feed format1.Feed, r *reader, limit int) []string {
	for w.readPage(name, feed, r, limit) {
	}
	return r.lines
}

func (w town) inbox(name identity.Name) []string { return w.read(name, format1.Inbox, &reader{}, 100) }

func (w town) sent(name identity.Name, id string) (o mail.Outcome) {
	w.Helper()
	var err error
	w.Do(name, func(n *node.Node, now time.Duration) { o, err = n.Sent(now, id) })
	if err != nil {
		w.Fatalf("%s: %v", id, err)
	}
	return o
}

func (w town) ack(name identity.Name, cursor string) {
	w.Helper()
	err := errors.New("no answer")
	w.Do(name, func(n *node.Node, now time.Duration) { n.Ack(now, cursor, func(answer error) { err = answer }) })
	if !w.RunUntil(patience, func() bool { return err == nil }) {
		w.Fatal(err)
	}
}

func (w town) offer(from identity.Name, offer mail.Offer) *sim.Answer {
	w.Helper()
	answer := w.Send(from, offer)
	if !w.RunUntil(patience, func() bool { return answer.Done }) {
		w.Fatal("the offer has no answer")
	}
	return answer
}

func (w town) expect(what string, got, want []string) {
	w.Helper()
	if !slices.Equal(got, want) {
		w.Fatalf("%s:\n got %q\nwant %q", what, got, want)
	}
}

func (w town) expectFate(ids []string, state mail.State, reason mail.Reason) {
	w.Helper()
	for _, id := range ids {
		if o := w.sent(shelter, id); o.State != state || o.Reason != reason {
			w.Fatalf("%s is %s %s, want %s %s", id, o.State, o.Reason, state, reason)
		}
	}
}

func ids(list []client.Message) (ids []string) {
	for _, m := range list {
		ids = append(ids, m.ID)
	}
	return ids
}

// expectHistory checks that every saved cursor gets what format 1 gave it and then only news, that settled letters
// are as they were, and that keys still stand for their letters.
func (w town) expectHistory(news []client.Message, limit int) {
	w.Helper()
	for _, name := range all {
		view := w.story.Nodes[string(name)]
		for cursor, old := range view.Inbox {
			want := messageLines(old)
			if name == clinic {
				want = messageLines(old, news)
			}
			w.expect(string(name)+"'s inbox", w.read(name, format1.Inbox, &reader{cursor: cursor}, limit), want)
		}
		for cursor, old := range view.Outcomes {
			got := w.read(name, format1.Outcomes, &reader{cursor: cursor}, limit)
			want := outcomeLines(old)
			for id, o := range view.Sent {
				if open := o.State == client.Pending || o.Reason == client.Unconfirmed && o.To != "nobody"; open {
					want = append(want, outcomeLine(w.sent(name, id)))
				} else {
					w.expect("the state", []string{outcomeLine(w.sent(name, id))}, outcomeLines([]client.Outcome{o}))
				}
			}
			slices.Sort(got[min(len(old), len(got)):])
			slices.Sort(want[len(old):])
			w.expect(string(name)+"'s outcomes", got, want)
		}
	}
	w.expectKeys()
}

func (w town) expectKeys() {
	w.Helper()
	before := w.inbox(clinic)
	for _, o := range w.story.Keyed {
		offer := mail.Offer{To: identity.Name(o.To), Body: []byte(o.Body), IdempotencyKey: o.Key}
		if a := w.offer(shelter, offer); a.Err != nil || a.ID != o.ID {
			w.Fatalf("a repeat of %q got %s, %v", o.Key, a.ID, a.Err)
		}
		offer.Body = []byte("another")
		if a := w.offer(shelter, offer); !errors.Is(a.Err, mail.ErrKeyReused) {
			w.Fatalf("another use of %q got %v", o.Key, a.Err)
		}
	}
	w.Run(2 * time.Second)
	w.expect("the inbox after repeats", w.inbox(clinic), before)
}

// expectEverything is for an upgrade in which no history was lost.
func (w town) expectEverything(limit int) {
	w.Helper()
	w.Run(patience)
	w.expectFate(ids(slices.Concat(w.story.Taken, w.story.Unsent)), mail.Delivered, "")
	w.expectFate([]string{w.story.Overdue}, mail.Failed, mail.Expired)
	w.expectHistory(w.story.Unsent, limit)
	w.expectNewMail()
}

func (w town) expectNewMail() {
	w.Helper()
	want := w.inbox(clinic)
	a := w.offer(shelter, mail.Offer{To: clinic, Body: []byte("new")})
	w.Run(5 * time.Second)
	w.expect("new mail", w.inbox(clinic), append(want, line(a.ID, []byte("new"))))
	if slices.ContainsFunc(all, w.HasFormat1) {
		w.Fatal("a store of format 1 is left")
	}
}

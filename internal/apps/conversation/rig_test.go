package conversation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// A town has a home, whose page is under test, and its friends. All is simulated.
type town struct {
	testing.TB
	*sim.Network
	tray   mail.Tray // whose page it is
	person string

	boot  *node.Node
	shelf *Shelf
	keys  int
}

const home, clinic, farm identity.Name = "home", "clinic", "farm"

func newTown(t testing.TB, options sim.Options, friends ...identity.Name) *town {
	links := []sim.Link{{A: clinic, B: farm, Conditions: radio.Conditions{Delay: time.Millisecond, KbitPerS: 1e6}}}
	for _, friend := range friends {
		links = append(links, sim.Link{A: home, B: friend, Conditions: links[0].Conditions})
	}
	options.Seed, options.Workers = 1, 1
	net, err := sim.New(links, options)
	if err != nil {
		t.Fatal(err)
	}
	w := &town{TB: t, Network: net}
	net.IgnoreInbox(home, true)
	net.Settle(sim.SettleLimit)
	w.must((*Book).Begin)
	return w
}

func started(t testing.TB) *town { return newTown(t, sim.Options{Check: true}, clinic) }

func (w *town) readers(tray mail.Tray) readers.Readers {
	return readers.OfTray(w.boot, tray).With(readers.Needs{Page: w.shelf.Page(tray)})
}

// event does for the shelf what the daemon does.
func (w *town) event(f func(now time.Duration)) {
	w.Do(home, func(n *node.Node, now time.Duration) {
		if w.boot != n {
			w.boot, w.shelf = n, New(n, Config{Readers: w.readers, Date: func() time.Time { return time.Unix(1e9, 0).Add(w.Now()) }, Changed: func(mail.Tray) {}})
		}
		f(now)
		if w.shelf.OutcomesGrew(); w.shelf.Due() <= now {
			w.shelf.Advance(now)
		}
	})
}

func (w *town) until(what string, done func() bool) {
	w.Helper()
	for end := w.Now() + 10*time.Minute; !done(); w.event(func(time.Duration) {}) {
		if w.Run(10 * time.Millisecond); w.Now() > end {
			w.Fatal("gave up waiting for " + what)
		}
	}
}

func (w *town) wait(d time.Duration) {
	end := w.Now() + d
	w.until("the time", func() bool { return w.Now() >= end })
}

// call waits for its answer, and repeats it while the node is closed.
func (w *town) call(f func(b *Book, now time.Duration, done func(error))) (err error) {
	w.Helper()
	answered := true
	err = ErrLoading
	w.until("an answer", func() bool {
		if answered && errors.Is(err, mail.ErrCatchingUp) {
			w.event(func(now time.Duration) {
				var b *Book
				if b, err = w.shelf.Book(now, w.tray); err == nil {
					answered = false
					f(b, now, func(answer error) { answered, err = true, answer })
				}
			})
		}
		return answered && !errors.Is(err, mail.ErrCatchingUp)
	})
	return err
}

func (w *town) must(f func(b *Book, now time.Duration, done func(error))) {
	w.Helper()
	if err := w.call(f); err != nil {
		w.Fatal(err)
	}
}

// become makes it the page of a new person.
func (w *town) become(name string, tray mail.Tray) {
	w.must(func(_ *Book, now time.Duration, done func(error)) {
		w.boot.People().Add(now, mail.Person{Name: name, Tray: tray}, done)
	})
	w.person, w.tray = name, tray
	w.must((*Book).Begin)
}

// arrive returns the ids of the messages once they are delivered.
func (w *town) arrive(from identity.Name, offer mail.Offer, texts ...string) (ids []string) {
	w.Helper()
	for _, text := range texts {
		offer.To, offer.Person, offer.Body, offer.Deadline = home, w.person, []byte(text), time.Hour
		answer := w.Send(from, offer)
		w.until("a delivery", func() (delivered bool) {
			w.Do(from, func(n *node.Node, now time.Duration) {
				outcome, _ := n.Sent(now, answer.ID)
				delivered = outcome.State == mail.Delivered
			})
			return delivered
		})
		ids = append(ids, answer.ID)
	}
	return ids
}

func (w *town) get(texts ...string) []string { return w.arrive(clinic, mail.Offer{}, texts...) }

func (w *town) markRead(from identity.Name, ids ...string) {
	w.Helper()
	w.must(func(b *Book, now time.Duration, done func(error)) { b.MarkRead(now, string(from), ids, done) })
}

// getRead has the messages arrive, be shown and leave the inbox.
func (w *town) getRead(texts ...string) {
	w.Helper()
	w.markRead(clinic, w.get(texts...)...)
	w.must((*Book).FreeRead)
}

func (w *town) draft(to identity.Name, text string) Draft {
	w.keys++
	key := fmt.Sprint("page-", w.keys)
	return Draft{mail.Offer{To: to, Body: []byte(text), Deadline: time.Hour, IdempotencyKey: key, Author: w.tray, Fields: mail.Fields{FromPerson: w.person}}, key}
}

func (w *town) offer(d Draft) (id string, err error) {
	err = w.call(func(b *Book, now time.Duration, done func(error)) {
		b.Say(now, d, func(accepted mail.Accepted, err error) { id = accepted.ID; done(err) })
	})
	return id, err
}

func (w *town) say(to identity.Name, text string) string {
	w.Helper()
	id, err := w.offer(w.draft(to, text))
	if err != nil {
		w.Fatal(err)
	}
	return id
}

func (w *town) remove(with identity.Name, seen string) (kept int) {
	w.Helper()
	w.must(func(b *Book, now time.Duration, done func(error)) {
		b.Remove(now, string(with), seen, func(n int, err error) { kept = n; done(err) })
	})
	return kept
}

func (w *town) eraseRead(seen string) {
	w.Helper()
	w.must(func(b *Book, now time.Duration, done func(error)) { b.EraseRead(now, seen, done) })
}

// ackAll is a program that takes the whole inbox.
func (w *town) ackAll() {
	w.Helper()
	w.must(func(_ *Book, now time.Duration, done func(error)) {
		for cursor := ""; ; {
			messages, next, err := w.boot.Tray(w.tray).Inbox(now, cursor, 1000)
			if cursor = next; err != nil {
				done(err)
				return
			} else if len(messages) == 0 {
				w.readers(w.tray).Ack(now, readers.Default, cursor, done)
				return
			}
		}
	})
}

func (w *town) inInbox() (count int) {
	w.event(func(now time.Duration) {
		backlog, _ := w.boot.Tray(w.tray).Backlog(now, "")
		count = backlog.Messages
	})
	return count
}

// read returns the entries after a cursor, in the last page.
func (w *town) read(after string) (page client.ConversationPage) {
	w.Helper()
	var entries []client.Entry
	for page.More, page.Cursor = true, after; page.More; entries = append(entries, page.Entries...) {
		w.must(func(b *Book, now time.Duration, done func(error)) {
			next, err := b.Read(now, page.Cursor)
			if err == nil {
				page = next
			}
			done(err)
		})
	}
	page.Entries = entries
	return page
}

// describe gives a received message as its text, with a star if it is unread, and a sent one with a sign before it.
func describe(entries []client.Entry) (all []string) {
	for _, e := range entries {
		switch text, _, _ := strings.Cut(string(e.Body), " "); {
		case e.Unread:
			all = append(all, text+"*")
		case e.Kind == client.EntryReceived:
			all = append(all, text)
		case e.Kind == client.EntrySent:
			all = append(all, ">"+text)
		case e.Kind != client.EntryOutcome:
			all = append(all, string(e.Kind))
		case e.State == client.Failed:
			all = append(all, string(e.Reason))
		default:
			all = append(all, string(e.State))
		}
	}
	return all
}

func (w *town) shows(want string) {
	w.Helper()
	if got := strings.Join(describe(w.read("").Entries), " "); got != want {
		w.Errorf("the page shows %q, not %q", got, want)
	}
}

// alwaysShows also looks after a restart.
func (w *town) alwaysShows(want string) {
	w.Helper()
	w.shows(want)
	w.restart()
	w.shows(want)
}

func (w *town) covered() (covered bool) {
	w.event(func(now time.Duration) { covered = w.shelf.Covered(now) && w.boot.Status().Mail.Covered })
	return covered
}

func (w *town) restart(meanwhile ...func(identity.Name)) {
	w.Kill(home)
	for _, f := range meanwhile {
		f(home)
	}
	w.Start(home)
}

func (w *town) loseDisk() {
	w.Helper()
	w.wait(savePause + time.Second)
	w.until("the copies", w.covered)
	w.restart(w.Wipe)
}

func (w *town) onDisk(text string) bool {
	d := w.Disk(home)
	for index, end := d.Span(disk.Own); index < end; index++ {
		if bytes.Contains(d.Read(disk.Own, index), []byte(text)) {
			return true
		}
	}
	return false
}

// long returns a text of that size, which describe shows as the word.
func long(word string, size int) string { return word + strings.Repeat(" "+word, size/(len(word)+1)) }

func numbered(count, size int) (texts []string) {
	for i := range count {
		texts = append(texts, long(fmt.Sprint("n", i), size))
	}
	return texts
}

func has(entries []client.Entry, word string) bool { return slices.Contains(describe(entries), word) }

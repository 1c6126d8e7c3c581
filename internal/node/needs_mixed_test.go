package node_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/node"
)

// A ledger is what one tray should be like. It counts messages from the tray's first.
type ledger struct {
	mail.Person
	arrived, freed int
	acked          map[identity.Name]int // by stored reader
	forwards       map[identity.Name]bool
	page           []string // its cursor, while there are conversations
	copied         int
}

const notifier = "ntfy"

func newLedger(name string, tray mail.Tray) *ledger {
	return &ledger{Person: mail.Person{Name: name, Tray: tray}, acked: map[identity.Name]int{}, forwards: map[identity.Name]bool{}}
}

// pageAt has the messages that a cursor has passed.
type pageAt struct {
	tray   mailbox.Tray
	cursor string
}

func (p pageAt) Take(now time.Duration, entries []mail.Entry) []mail.Entry {
	if p.cursor == "" {
		return nil
	}
	passed, _ := p.tray.Passed(now, []string{p.cursor})
	return slices.DeleteFunc(entries, func(e mail.Entry) bool { return !slices.Contains(passed, e) })
}

func (pageAt) Freed(time.Duration, []mail.Entry) {}
func (pageAt) Postponed(time.Duration)           {}

func (l *ledger) readers(n *node.Node) readers.Readers {
	var needs readers.Needs
	if l.page != nil {
		needs.Page = pageAt{n.Tray(l.Tray), l.page[0]}
	}
	for _, name := range slices.Sorted(maps.Keys(l.forwards)) {
		needs.Forwards = append(needs.Forwards, readers.Forward{Name: name, Notifies: name == notifier})
	}
	return readers.OfTray(n, l.Tray).With(needs)
}

// free counts every holder but one.
func (l *ledger) free(but identity.Name) {
	least, taken := l.arrived, false
	if l.page != nil {
		least = l.copied
	}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(l.acked)), maps.Keys(l.forwards)) {
		if name != but {
			least, taken = min(least, l.acked[name]), taken || name != notifier
		}
	}
	if taken {
		l.freed = max(l.freed, least)
	}
}

// nextOf checks that a list goes on from a count with no gap, and returns the count behind it.
func (w *towns) nextOf(l *ledger, from int, list func(*node.Node, time.Duration) ([]mail.Message, string, error)) (to int, cursor string) {
	w.t.Helper()
	var messages []mail.Message
	from = max(from, l.freed)
	w.within(resumption, "a page", func() bool {
		var err error
		w.Do("clinic", func(n *node.Node, now time.Duration) { messages, cursor, err = list(n, now) })
		return err == nil && (len(messages) > 0 || from == l.arrived)
	})
	for i, m := range messages {
		if want := fmt.Sprint(l.Tray, from+i); string(m.Body) != want {
			w.t.Fatalf("got %q, not %q", m.Body, want)
		}
	}
	return from + len(messages), cursor
}

func TestMailIsFreedJustWhenAllItsHoldersHaveIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		w, random := twoTowns(t, seed, 1+int(seed%3), 100_000), rand.New(rand.NewPCG(seed, 2))
		must := func(call func(*node.Node, time.Duration, func(error))) {
			t.Helper()
			if err := w.finish(call); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		// Nobody waits for what a review frees, so a loss may bring that back, and a new holder then rightly keeps it.
		awaitFreed := func(n *node.Node, now time.Duration, done func(error)) { n.Free(now, nil, done) }
		all := []*ledger{newLedger("", mail.OwnTray), newLedger("ana", 7), newLedger("bob", 8)}
		w.adds(all[1].Person, nil)
		w.adds(all[2].Person, nil)
		for turn := range 250 {
			l, name := all[random.IntN(3)], []identity.Name{readers.Default, "hook", notifier}[random.IntN(3)]
			_, stored := l.acked[name]
			switch step := random.IntN(40); {
			case step < 10:
				w.writesTo(l.Person, fmt.Sprint(l.Tray, l.arrived))
				l.arrived++
			case step == 10:
				w.lose("clinic")
			case step == 11:
				w.lose("clinic", w.Wipe)
			case step == 12 && l.Name != "":
				w.Do("clinic", func(n *node.Node, now time.Duration) { l.readers(n).Upgrade(now) })
				w.changesPeople(func(p mailbox.People, now time.Duration, done func(error)) { p.Remove(now, l.Person, done) })
				*l = *newLedger(l.Name, mail.Tray(100+turn))
				w.covered("clinic")
				w.adds(l.Person, nil)
				w.Run(time.Minute)
			case step < 16 && l.forwards[name]:
				delete(l.forwards, name)
			case step < 16 && name != readers.Default:
				must(awaitFreed)
				l.forwards[name] = true
			case step < 18 && stored:
				must(func(n *node.Node, now time.Duration, done func(error)) { l.readers(n).Remove(now, name, done) })
				delete(l.acked, name)
				l.free(name)
			case step < 20 && l.page == nil:
				must(awaitFreed)
				l.page, l.copied = []string{""}, 0
			case step == 20:
				l.page = nil
			case step < 26 && l.page != nil:
				l.copied, l.page[0] = w.nextOf(l, l.copied, func(n *node.Node, now time.Duration) ([]mail.Message, string, error) {
					return n.Tray(l.Tray).Inbox(now, l.page[0], 5)
				})
			case name != notifier || l.forwards[name]:
				must(func(n *node.Node, now time.Duration, done func(error)) { l.readers(n).Add(now, name, done) })
				to, cursor := w.nextOf(l, l.acked[name], func(n *node.Node, now time.Duration) ([]mail.Message, string, error) {
					return l.readers(n).Inbox(now, name, "", 5)
				})
				must(func(n *node.Node, now time.Duration, done func(error)) { l.readers(n).Ack(now, name, cursor, done) })
				l.acked[name] = to
			}
			kept := 0
			for _, l := range all {
				w.Do("clinic", func(n *node.Node, now time.Duration) { l.readers(n).Review(now) })
				l.free("")
				kept += l.arrived - l.freed
			}
			w.keepsJust(kept)
		}
	}
}

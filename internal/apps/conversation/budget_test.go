package conversation

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/state"
)

func TestTheLargestBookDropsItsOlderPicturesAndNothingElse(t *testing.T) {
	w := started(t)
	w.getRead("owner's")
	w.become("ana", 7)
	w.shelf.budget.history.cost = 1 << 20
	picture := mail.Offer{Fields: mail.Fields{Type: "image/jpeg"}}
	w.getRead("text")
	w.arrive(clinic, picture, long("unread", 60_000))
	w.ackAll()
	waits := w.draft("off", long("waits", 60_000))
	waits.Type = picture.Type
	w.offer(waits)
	warned := false
	for _, text := range numbered(14, 60_000) {
		warned = warned || w.read("").DropsSoon
		w.markRead(clinic, w.arrive(clinic, picture, text)...)
		w.must((*Book).FreeRead)
	}
	w.wait(time.Second)
	if w.alwaysShows("gap text unread* >waits n8 n9 n10 n11 n12 n13"); !warned {
		t.Error("there was no warning")
	}
	w.tray = mail.OwnTray
	w.shows("owner's")
}

func TestAPageWarnsBeforeOneCallDropsItsHistory(t *testing.T) {
	for _, freedFirst := range []bool{false, true} {
		w := started(t)
		w.shelf.budget.history.cost = 1 << 20
		w.getRead("first")
		ids := w.get(numbered(14, 60_000)...)
		read := func() { w.markRead(clinic, ids...) }
		calls := []func(){read, w.ackAll}
		if freedFirst {
			slices.Reverse(calls)
		}
		calls[0]()
		if w.wait(time.Minute); !w.read("").DropsSoon {
			t.Error("there is no warning")
		}
		calls[1]()
		if w.wait(time.Minute); has(w.read("").Entries, "first") {
			t.Error("nothing was dropped")
		}
	}
}

func TestTheNewestHaveCopiesAndTheRestStaysOnTheDisk(t *testing.T) {
	w := started(t)
	w.shelf.budget.copies = 300_000
	for _, text := range numbered(12, 50_000) {
		w.getRead(text)
	}
	w.until("the copies", w.covered)
	w.shows("n0 n1 n2 n3 n4 n5 n6 n7 n8 n9 n10 n11")
	if kept := w.shelf.total.allCopied(); kept > 300_000 || kept < 240_000 {
		t.Errorf("%d bytes have copies", kept)
	}
	w.loseDisk()
	if got := strings.Join(describe(w.read("").Entries), " "); !strings.HasSuffix(got, "n7 n8 n9 n10 n11") {
		t.Error(got)
	}
}

func TestWhatWasFreedWithoutRoomAtAFriendGetsItsCopyLater(t *testing.T) {
	w := started(t)
	w.markRead(clinic, w.get(long("photo", 60_000))...)
	w.Disk(clinic).SetFree(100_000)
	w.say("off", "learns of the room")
	w.wait(time.Minute)
	w.must((*Book).FreeRead)
	if w.wait(time.Minute); w.covered() || w.inInbox() > 0 {
		t.Errorf("covered: %v, with %d in the inbox", w.covered(), w.inInbox())
	}
	w.Disk(clinic).SetFree(1 << 30)
	w.say("off", "again")
	w.loseDisk()
	w.shows("photo >learns >again")
}

func TestHistoryWithNoCopiesTakesLittleOfAFriendsRoom(t *testing.T) {
	w := newTown(t, sim.Options{}, clinic)
	w.shelf.budget.copies = 0
	for _, text := range numbered(100, 60_000) {
		w.getRead(text)
	}
	if w.wait(time.Minute); w.Node(clinic).Status().Mail.KeptBytes > 1500_000 {
		t.Errorf("the friend holds %d bytes", w.Node(clinic).Status().Mail.KeptBytes)
	}
}

// importLines gives the page so many short messages with 20 homes, and has the book read its index again.
func (w *town) importLines(count int, kind client.EntryKind) {
	for first := 0; first < count; first += 1000 {
		w.must(func(b *Book, now time.Duration, done func(error)) {
			i, _ := w.shelf.Import(now, w.tray)
			for n := first; n < min(count, first+1000); n++ {
				e := client.Entry{Kind: kind, ID: fmt.Sprintf("home-17.%032x", n), With: fmt.Sprint("home-", 10+n%20), Body: []byte("The water is at the second step now.")}
				var later []client.Entry
				if kind == client.EntrySent {
					later = []client.Entry{{Kind: client.EntryOutcome, State: client.Delivered}}
				}
				if err := i.Line(now, Turn{1, uint64(1e6 + n), 0}, e, later, &Packs{}); err != nil {
					w.Fatal(err)
				}
			}
			b.confirm(now, done)
		})
	}
	w.must(func(_ *Book, now time.Duration, done func(error)) {
		i, _ := w.shelf.Import(now, w.tray)
		done(i.Finish(now, Settings{}))
	})
}

func TestMemoryIsNotUnderstated(t *testing.T) {
	const count = 10_000
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // for what pools and finalizers held
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, kind := range []client.EntryKind{client.EntryReceived, client.EntrySent} {
		w := newTown(t, sim.Options{}, clinic)
		w.shelf.budget.copies = 0
		w.importLines(count, kind)
		stated, with := w.shelf.total.stored.amount.memory, heap()
		w.shelf.books, w.shelf.active = nil, nil
		inBook, inTables := with-heap(), int64(w.shelf.tables.Memory())
		if t.Logf("a %s line takes %d bytes in the book and at most %d in the tables, and counts as %d", kind, inBook/count, inTables/count, stated/count); stated < inBook+inTables || stated > 2*(inBook+inTables) {
			t.Error("that is too far off")
		}
	}
}

// The log keeps some 300 bytes in memory for each batch, which is more than a line takes.
func TestALongHistoryIsImportedAndCopiedInFewBatches(t *testing.T) {
	const count = 5000
	w := started(t)
	batches := func() uint64 { _, next := w.Disk(home).Span(disk.Own); return next }
	before := batches()
	w.importLines(count, client.EntryReceived)
	w.until("the copies", func() bool { return w.shelf.total.allCopied() > 0 && w.shelf.Covered(w.Now()) })
	if written := batches() - before; written > count/5 {
		t.Errorf("%d lines took %d batches", count, written)
	}
}

func TestAnImportedHistoryMayCountAsMoreThanAPageCanHave(t *testing.T) {
	w := newTown(t, sim.Options{}, clinic)
	var taken Allowance
	var count uint64
	for taken.Bytes <= maxHistory {
		w.must(func(b *Book, now time.Duration, done func(error)) {
			i, _ := w.shelf.Import(now, w.tray)
			count++
			err := i.Line(now, Turn{Place: count}, client.Entry{Kind: client.EntryReceived, ID: fmt.Sprint(count), With: "farm", Body: make([]byte, 60_000)}, nil, &Packs{})
			taken = b.imported()
			done(err)
		})
	}
	w.must(func(_ *Book, now time.Duration, done func(error)) {
		i, _ := w.shelf.Import(now, w.tray)
		done(i.Finish(now, Settings{}))
	})
	w.wait(time.Second)
	if b := w.shelf.books[w.tray]; b.gap || len(b.lines) != int(count) {
		t.Errorf("%d of %d lines are left", len(b.lines), count)
	}
}

func TestTheLinesFollowTheMemory(t *testing.T) {
	w := newTown(t, sim.Options{Memory: 1 << 20}, clinic)
	w.importLines(5000, client.EntryReceived)
	w.must(func(b *Book, now time.Duration, done func(error)) { // so they count like lines that came later
		w.boot.Commit(now, state.Change{Drop: []state.Key{b.setting(allowanceRow)}}, done)
		w.shelf.Forget(w.tray)
		w.shelf.book(w.tray)
	})
	w.wait(time.Minute)
	w.restart()
	if entries := w.read("").Entries; len(entries) > 1<<19/receivedMemory+1 || len(entries) < 1000 || entries[0].Kind != client.EntryGap || w.shelf.tables.Len(w.tray, &state.Table{ID: state.Lines}) != len(entries)-1 {
		t.Errorf("%d entries are left", len(entries))
	}
}

// BenchmarkTheFirstPage is the first call after a start, with 100,000 messages in the inbox that have all been read.
func BenchmarkTheFirstPage(b *testing.B) {
	w := newTown(b, sim.Options{}, clinic)
	for range 100 {
		for range 1000 {
			w.Send(clinic, mail.Offer{To: home, Body: make([]byte, 100), Deadline: time.Hour})
		}
		w.wait(5 * time.Second)
	}
	w.must(func(book *Book, now time.Duration, done func(error)) { done(nil) })
	for page := w.read(""); page.Unread > 0; page = w.read(page.Cursor) {
		var ids []string
		for _, e := range page.Entries {
			ids = append(ids, e.ID)
		}
		w.markRead(clinic, ids...)
	}
	for b.Loop() {
		w.shelf.Forget(w.tray)
		w.must(func(book *Book, now time.Duration, done func(error)) { _, err := book.Read(now, ""); done(err) })
	}
	b.Log(len(w.shelf.books[w.tray].lines))
}

func FuzzPack(f *testing.F) {
	var p pack
	p.add(&line{digest: digest(sent)}, encodeText(&client.Entry{ID: "id", Body: []byte("text")}), 7)
	f.Add(p.value)
	f.Fuzz(func(t *testing.T, data []byte) {
		bytes := 0
		if unpack(data, func(e client.Entry, _ time.Time) { bytes += 1 + len(e.Body) }); bytes > len(data) {
			t.Errorf("%d bytes of texts", bytes)
		}
	})
}

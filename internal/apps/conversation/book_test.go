package conversation

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

func TestAReaderFollowsArrivalsOutcomesAndReading(t *testing.T) {
	w := started(t)
	ids := w.get("one")
	w.say(clinic, "two")
	w.get("three")
	first := w.read("")
	w.markRead(clinic, ids[0], ids[0], "no-such-id")
	w.markRead(farm, w.get("four")...)
	news := w.read(first.Cursor)
	if got := describe(news.Entries); news.Afresh || news.Unread != 2 || !slices.Equal(got, []string{"read", "four*"}) || !slices.Equal(news.Entries[0].IDs, ids) {
		t.Errorf("%+v", news)
	}
	if idle := w.read(news.Cursor); idle.Cursor != news.Cursor || len(idle.Entries) > 0 {
		t.Errorf("%+v", idle)
	}
	w.alwaysShows("one >two delivered three* four*")
}

func TestAnArrivalAndItsShowingWriteNothing(t *testing.T) {
	writes := func(kept bool) int {
		w := started(t)
		if !kept {
			w.must((*Book).Erase)
		}
		w.wait(time.Minute)
		before := w.Writes(home)
		for range 5 {
			w.get("text")
			w.read("")
			w.wait(time.Second)
		}
		return w.Writes(home) - before
	}
	if with, without := writes(true), writes(false); with != without {
		t.Errorf("%d batches with conversations, and %d without", with, without)
	}
}

func TestAMessageKeepsItsFieldsWhenItLeavesTheInbox(t *testing.T) {
	w := started(t)
	w.arrive(clinic, mail.Offer{Urgent: true, Fields: mail.Fields{Type: "image/jpeg", ReplyTo: "home.1", Ask: []string{"Yes", "No"}, FromPerson: "bo"}}, long("photo", 60_000))
	before := w.read("").Entries
	w.ackAll()
	w.restart()
	if after := w.read("").Entries; !reflect.DeepEqual(before, after) || w.inInbox() != 0 || after[0].With != "bo@clinic" {
		t.Errorf("%.200v became %.200v", before, after)
	}
}

func TestThePageGetsAllThatAProgramAcknowledges(t *testing.T) {
	w := started(t)
	w.get(numbered(40, 30_000)...)
	w.restart()
	if w.ackAll(); w.inInbox() == 0 {
		t.Error("one event has written them all")
	}
	w.restart() // with some still held
	w.until("the inbox to be empty", func() bool { return w.read("").Unread == 40 && w.inInbox() == 0 })
	if w.restart(); w.read("").Unread != 40 {
		t.Error("some are lost")
	}
}

func TestOnlyTheReadFrontOfTheInboxIsFreed(t *testing.T) {
	w := started(t)
	ids := w.get("a", "b", "c", "d")
	w.markRead(clinic, ids[0], ids[1], ids[3])
	if w.must((*Book).FreeRead); w.inInbox() != 2 {
		t.Errorf("the inbox keeps %d", w.inInbox())
	}
	w.alwaysShows("a b c* d")
}

func TestAPersonFreesWhatSheHasReadBehindAnUnreadMessage(t *testing.T) {
	w := started(t)
	w.become("ana", 7)
	w.markRead(clinic, w.get(numbered(12, 50_000)...)[1:]...)
	w.must((*Book).FreeRead)
	w.until("only the unread to be left", func() bool { return w.inInbox() == 1 })
	w.loseDisk()
	w.shows("n0* n1 n2 n3 n4 n5 n6 n7 n8 n9 n10 n11")
	w.tray = mail.OwnTray
	w.shows("")
}

func TestConversationsOutliveTheirDiskInOrder(t *testing.T) {
	w := started(t)
	w.getRead("a")
	w.say(clinic, long("b", 60_000))
	w.loseDisk()
	w.getRead("c")
	w.say("off", "d")
	w.markRead(clinic, w.get("e", "f")[0])
	w.loseDisk()
	w.shows("a >b delivered c >d e f*")
}

func TestNoMarkOutlastsItsMessagesTimeInTheInbox(t *testing.T) {
	w := started(t)
	w.markRead(clinic, w.get("erased")...)
	w.eraseRead("")
	unread := w.get("freed")
	w.ackAll()
	w.markRead(clinic, unread...)
	w.getRead("read")
	w.alwaysShows("freed read")
	if b := w.shelf.books[w.tray]; len(b.marked) > 0 || w.shelf.tables.Len(w.tray, marksTable)+w.shelf.tables.Len(w.tray, ownTexts[asUnread]) > 0 {
		t.Errorf("%d marks are left", len(b.marked))
	}
}

func TestThePreviewsAreOfTheNewestSenders(t *testing.T) {
	w := started(t)
	w.must(func(b *Book, _ time.Duration, done func(error)) {
		for _, sender := range numbered(maxPreviews+5, 0) {
			b.preview(client.Entry{With: sender, Urgent: true})
		}
		done(nil)
	})
	if waiting := w.shelf.books[w.tray].previews; len(waiting) != maxPreviews || waiting[0].With != numbered(6, 0)[5] {
		t.Errorf("it has %d previews", len(waiting))
	}
}

func TestUrgentMailShowsBehindAFlood(t *testing.T) {
	w := started(t)
	ids := w.get(numbered(140, 60_000)...)
	w.arrive(farm, mail.Offer{Urgent: true}, "first", long("help", 2000))
	page := w.read("")
	if !page.Full || page.Unread >= 140 || len(page.UrgentWaiting) != 1 || len(page.UrgentWaiting[0].Body) != previewBytes {
		t.Fatalf("full: %v, with %d unread and %d urgent", page.Full, page.Unread, len(page.UrgentWaiting))
	}
	w.markRead(clinic, ids...)
	if page = w.read(page.Cursor); page.Full || len(page.UrgentWaiting) > 0 || !has(page.Entries, "n139*") || !has(page.Entries, "help*") {
		t.Error(describe(page.Entries))
	}
}

func TestAFullPageStopsOnlyAPersonsProgram(t *testing.T) {
	for _, personal := range []bool{false, true} {
		w := started(t)
		if personal {
			w.become("ana", 7)
		}
		var ids []string
		for range 5 {
			ids = append(ids, w.get(numbered(30, 60_000)...)...)
			w.ackAll()
			w.wait(time.Second)
		}
		if kept := w.read("").Unread + w.inInbox(); personal != (kept == len(ids)) || personal != (w.inInbox() > 0) {
			t.Errorf("a person's: %v; the page and the inbox have %d of %d", personal, kept, len(ids))
		}
		w.markRead(clinic, ids...)
		w.until("the rest to be freed", func() bool { return w.inInbox() == 0 })
	}
}

func TestOnAFullDiskMailCanStillBeReadErasedAndFreed(t *testing.T) {
	w := started(t)
	w.say("off", "waits")
	ids := w.get("a", "b")
	w.Disk(home).SetFree(0)
	w.markRead(clinic, ids[0])
	w.eraseRead(w.read("").Cursor)
	w.shows(">waits b*")
	for range 2 {
		before := w.read("").Cursor
		w.Disk(home).SetFree(-w.Disk(home).Room().Reserve / 4) // the row cannot have the reserve either
		w.ackAll()
		w.until("the inbox to be empty", func() bool { return w.inInbox() == 0 })
		if page := w.read(before); !page.Afresh || !slices.Equal(describe(page.Entries), []string{"gap", ">waits"}) {
			t.Errorf("an open page gets %+v", page)
		}
		w.Disk(home).SetFree(1 << 30)
		w.get("c")
	}
}

func TestCancels(t *testing.T) {
	w := started(t)
	cancel := func(id string) {
		w.must(func(_ *Book, now time.Duration, done func(error)) {
			w.shelf.Cancel(now, w.tray, id, func(_ mail.Outcome, err error) { done(err) })
		})
	}
	done := w.say(clinic, "done")
	w.say(farm, "arrived")
	w.wait(time.Second)
	w.Kill(farm)
	waiting := w.say(farm, "cancelled")
	cancel(done)
	cancel(waiting)
	again := w.draft(clinic, "again")
	again.Key += "/again/" + waiting
	again.IdempotencyKey = again.Key
	w.offer(again)
	w.Start(farm)
	w.wait(time.Minute)
	w.restart()
	w.remove(clinic, "")
	w.alwaysShows(">arrived delivered >cancelled cancel expired again")
}

func (w *town) unsay(d Draft, after string) (outcome mail.Outcome, err error) {
	err = w.call(func(_ *Book, now time.Duration, done func(error)) {
		w.shelf.Unsay(now, w.tray, d, after, func(o mail.Outcome, err error) { outcome = o; done(err) })
	})
	return outcome, err
}

func TestAnOfferThatComesAfterItsCancelIsRefused(t *testing.T) {
	w := started(t)
	d := w.draft(clinic, "late")
	if _, err := w.unsay(d, ""); !errors.Is(err, mail.ErrNoSuchID) {
		t.Error(err)
	}
	if _, err := w.offer(d); !errors.Is(err, mail.ErrKeyReused) {
		t.Error(err)
	}
	w.shows("")
}

func TestACancelFindsAnOfferThatIsUnderWay(t *testing.T) {
	w := started(t)
	d := w.draft("off", "text")
	w.must(func(b *Book, now time.Duration, done func(error)) {
		b.Say(now, d, func(mail.Accepted, error) {})
		w.shelf.Unsay(now, w.tray, d, "", func(_ mail.Outcome, err error) { done(err) })
	})
	w.restart()
	if got := describe(w.read("").Entries); len(got) < 2 || got[0] != ">text" || got[1] != "cancel" || slices.Contains(got[2:], ">text") {
		t.Error(got)
	}
}

func TestWhatMayBeLostIsNotCalledNeverTaken(t *testing.T) {
	w := started(t)
	before := w.read("").Cursor
	w.Kill(clinic)
	w.restart(w.Wipe)
	w.wait(time.Minute)
	w.GiveUp(home, clinic)
	w.must((*Book).Begin)
	if outcome, err := w.unsay(w.draft(farm, "a"), before); err != nil || outcome.Reason != mail.Unknown {
		t.Error(outcome, err)
	}
	if _, err := w.unsay(w.draft(farm, "b"), w.read("").Cursor); !errors.Is(err, mail.ErrNoSuchID) {
		t.Error(err)
	}
}

func TestOpenMessagesAreBoundedButNoRepeatIsRefused(t *testing.T) {
	w := newTown(t, sim.Options{}, clinic)
	first := w.draft("off", "first")
	w.offer(first)
	for range maxOpen - 1 {
		w.say("off", "more")
	}
	if _, err := w.offer(w.draft("off", "too many")); !errors.As(err, new(*mail.Busy)) {
		t.Error(err)
	}
	if _, err := w.offer(first); err != nil || len(w.read("").Entries) != maxOpen {
		t.Error(err, len(w.read("").Entries))
	}
	w.must((*Book).Erase)
	if _, err := w.offer(w.draft("off", "new")); !errors.Is(err, ErrNotKept) {
		t.Error(err)
	}
	if _, err := w.offer(first); err != nil {
		t.Error(err)
	}
}

func TestAHalfOpenNodeShowsNewMailAndThenMergesTheOld(t *testing.T) {
	w := newTown(t, sim.Options{Check: true}, clinic, farm)
	w.getRead("old")
	w.until("the copies", w.covered)
	w.Kill(farm)
	w.restart(w.Wipe)
	w.get("new")
	if w.shows("gap new*"); !w.boot.HalfOpen() {
		t.Fatal("the node is not half open")
	}
	w.markRead(clinic, w.read("").Entries[1].ID)
	w.Start(farm)
	w.wait(time.Minute)
	w.alwaysShows("old new")
}

func FuzzRows(f *testing.F) {
	e := client.Entry{Kind: client.EntrySent, ID: "home.1", With: "ana@clinic", Body: []byte("text"), Ask: []string{"Yes"}, At: time.Unix(1e9, 0)}
	f.Add(newLine(Turn{1, 2, 3}, &e, 0).name(), encodeText(&e))
	f.Fuzz(func(t *testing.T, name string, value []byte) {
		if l, form, ok := parseName(name); ok && (l.nameIn(form) != name || strings.Contains(l.with.Value(), "/")) {
			t.Errorf("%q became %q", name, l.nameIn(form))
		}
		if e, ok := decodeText(value); ok {
			if again, _ := decodeText(encodeText(&e)); !reflect.DeepEqual(e, again) {
				t.Errorf("%+v became %+v", e, again)
			}
		}
	})
}

func TestACancelOnAFullDiskOutlastsARestart(t *testing.T) {
	w := started(t)
	id := w.say("off", "waits")
	w.Disk(home).SetFree(0)
	w.must(func(_ *Book, now time.Duration, done func(error)) {
		w.shelf.Cancel(now, w.tray, id, func(_ mail.Outcome, err error) { done(err) })
	})
	w.wait(time.Second)
	w.alwaysShows(">waits cancel unconfirmed")
	w.Disk(home).SetFree(1 << 30)
	w.loseDisk()
	w.until("the catch-up", func() bool { return !has(w.read("").Entries, "gap") })
	w.shows(">waits cancel unconfirmed")
	w.remove("off", "")
	w.alwaysShows("")
}

func TestASentMessageComesAfterALetterThatNoPageHadRead(t *testing.T) {
	w := started(t)
	w.get("zero")
	before := w.read("")
	w.get("first")
	w.say("off", "second")
	if page := w.read(before.Cursor); page.Afresh || !slices.Equal(describe(page.Entries), []string{"first*", ">second"}) {
		t.Errorf("an open page gets %v, afresh: %v", describe(page.Entries), page.Afresh)
	}
	w.alwaysShows("zero* first* >second")
}

package conversation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/mail"
)

const ana, bob = mail.Tray(7), mail.Tray(8)

// idleShelf has books that follow nothing by themselves.
func idleShelf(t *testing.T, dir string, place folder.Place, disk, memory int64) *Shelf {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s := newShelf(ctx, dir, place, budgetFor(disk, memory))
	s.open(newFake())
	return s
}

func newFake() *fake { return &fake{outcomes: map[string]mail.Outcome{}, grown: make(chan struct{})} }

func begun(t *testing.T, s *Shelf, tray mail.Tray, mailbox Mailbox) *Book {
	t.Helper()
	b, err := s.Book(tray, mailbox)
	check(t, err)
	check(t, b.Begin())
	return b
}

// looksAt has a page show new messages of a type.
func looksAt(t *testing.T, b *Book, kind string, bodies ...string) {
	t.Helper()
	f, ids := b.mailbox.(*fake), []string{}
	for _, body := range bodies {
		f.arrive(body)
		last := &f.inbox[len(f.inbox)-1]
		last.Type, ids = kind, append(ids, last.ID)
	}
	check(t, errors.Join(b.copyInbox(), b.MarkRead("b", ids)))
}

func photos(count int) []string { return slices.Repeat([]string{strings.Repeat("p", 60_000)}, count) }

func trim(t *testing.T, s *Shelf) {
	t.Helper()
	if !s.trim(func(tray mail.Tray) (*Book, error) { return s.Book(tray, newFake()) }) {
		t.Fatal("the history could not be cut")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, slot := range s.slots {
		if slot.history > maxHistory || s.total.history > s.budget.history || s.total.lines > s.budget.lines {
			t.Fatalf("%+v is over the budget", s.total)
		}
	}
}

func TestHistoryGoesOnlyOnceTheSharedBudgetIsSpent(t *testing.T) {
	dir := t.TempDir()
	s := idleShelf(t, dir, folder.InFolder, 32<<20, 1<<30)
	hers := begun(t, s, ana, newFake())
	looksAt(t, hers, "", "her text")
	looksAt(t, hers, "image/jpeg", photos(40)...)
	if trim(t, s); len(hers.received) != 41 {
		t.Fatalf("she has %d of 41", len(hers.received))
	}

	s = idleShelf(t, dir, folder.InFolder, 32<<20, 1<<30)
	s.OpenAll(func(tray mail.Tray) (*Book, error) { return s.Book(tray, newFake()) })
	his := begun(t, s, bob, newFake())
	looksAt(t, his, "image/jpeg", photos(15)...)
	trim(t, s)
	entries := readAll(t, begun(t, s, ana, nil))
	if len(his.received) != 15 || entries[0].Kind != client.EntryGap || string(entries[1].Body) != "her text" || len(entries) < 20 {
		t.Errorf("he has %d, and she %d", len(his.received), len(entries))
	}
}

func TestLinesAndNotesFollowTheMemory(t *testing.T) {
	s, f := idleShelf(t, t.TempDir(), folder.InFolder, 1<<30, 8<<10), newFake()
	b := begun(t, s, ana, f)
	for i := range 50 {
		check(t, say(b, fmt.Sprint(i)))
		f.outcomes[fmt.Sprint(i)] = mail.Outcome{State: mail.Delivered}
	}
	catchUp(t, b)
	if trim(t, s); len(f.notes) != 8 || len(b.own) > 64 {
		t.Errorf("it has %d notes and %d lines", len(f.notes), len(b.own))
	}
}

func TestAPersonsBookOutlastsABootThatTakesItsDiskForAway(t *testing.T) {
	for _, reallyAway := range []bool{true, false} {
		dir, f := t.TempDir(), newFake()
		data, disk := filepath.Join(dir, folder.DataDir), filepath.Join(dir, "disk")
		boot := func(place folder.Place) *Book { return begun(t, idleShelf(t, dir, place, 1<<30, 1<<30), ana, f) }
		looksAt(t, boot(folder.OwnDisk), "", "before")
		if reallyAway {
			check(t, os.Rename(data, disk))
		}
		looksAt(t, boot(folder.DiskAway), "", "meanwhile")
		if f.inbox = nil; reallyAway {
			check(t, os.Rename(disk, data))
		}
		b := boot(folder.OwnDisk)
		if catchUp(t, b); len(b.received) != 2 {
			t.Errorf("away: %v; she has %+v", reallyAway, readAll(t, b))
		}
	}
}

func TestAPersonsBookHoldsMailUntilItHasACopy(t *testing.T) {
	dir, f := t.TempDir(), newFake()
	looksAt(t, begun(t, idleShelf(t, dir, folder.InFolder, 1<<30, 1<<30), ana, f), "", "before")
	f.arrive("after")
	s := idleShelf(t, dir, folder.InFolder, 1<<30, 1<<30)
	if _, holds := s.Holds(bob, nil); holds {
		t.Error("mail is held for a book that was never begun")
	}
	if cursor, holds := s.Holds(ana, f); !holds || cursor == "2" {
		t.Errorf("after a start it holds from %q: %v", cursor, holds)
	}
	b := begun(t, s, ana, f)
	b.most = 1
	check(t, errors.Join(b.copyInbox(), b.letGo(&hold{holds: true})))
	if cursor, holds := s.Holds(ana, f); !holds || cursor != "2" || f.reviews != 1 || !b.full() {
		t.Errorf("it holds from %q: %v, after %d reviews", cursor, holds, f.reviews)
	}
}

func TestARemovedPersonsBookStaysErased(t *testing.T) {
	dir := t.TempDir()
	s := idleShelf(t, dir, folder.OwnDisk, 1<<30, 1<<30)
	b := begun(t, s, ana, newFake())
	check(t, s.Erase(ana))
	err := b.Begin()
	if left, _ := filepath.Glob(filepath.Join(dir, folder.DataDir, peopleDir, "*")); err == nil || left != nil {
		t.Errorf("a late call got %v, and %q is left", err, left)
	}
}

func TestAPersonFreesWhatSheHasReadBehindAnUnreadMessage(t *testing.T) {
	f := newFake()
	b := begun(t, idleShelf(t, t.TempDir(), folder.InFolder, 1<<30, 1<<30), ana, f)
	f.arrive("unread")
	looksAt(t, b, "", "read")
	f.arrive("not copied")
	if shown, err := b.PrepareFreeing(t.Context()); err != nil || shown.Cursor != "" || len(shown.Others) != 1 || len(f.notes) != 1 {
		t.Errorf("got %+v, %v, and %d notes", shown, err, len(f.notes))
	}
}

func TestReadMailThatAnotherReaderNeededIsReleasedAgain(t *testing.T) {
	f, s := newFake(), idleShelf(t, t.TempDir(), folder.InFolder, 1<<30, 1<<30)
	b := begun(t, s, ana, f)
	f.arrive("unread")
	looksAt(t, b, "", "read")
	check(t, b.FreeLater())
	for _, needed := range []bool{true, false} {
		check(t, b.FreeRead(t.Context(), nil, func(string, map[mail.Entry]bool) error { return nil }))
		if again := s.Freeable()[ana] != nil; again != needed {
			t.Errorf("it is in the inbox: %v; it will be released again: %v", needed, again)
		}
		f.inbox[1].ID = "another" // since the cursors are indexes
	}
}

func TestWhatThePageFreedOutlivesTheDisk(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	looksAt(t, b, "", "first", "second")
	f.arrive("unread")
	_, err := b.PrepareFreeing(t.Context())
	check(t, err)
	catchUp(t, b)
	f.inbox = f.inbox[1:] // the freeing was cut off
	b = onANewDisk(t, f)
	expect(t, b, "received first", "received second", "received unread")
	check(t, b.Remove("b"))
	expect(t, onANewDisk(t, f), "received second", "received unread")
}

func TestTheRepeatOfAPendingMessageTakesNoRoom(t *testing.T) {
	b, _ := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "photo"), say(b, "photo")))
	expect(t, b, "sent photo")
}

// meddling does something whenever notes are changed.
type meddling struct {
	*fake
	meddle func()
}

func (m meddling) ChangeNotes(drop []mail.NoteKey, add []mail.Note) error {
	m.meddle()
	return m.fake.ChangeNotes(drop, add)
}

func TestAnErasureThatIsRefusedHalfWayLeavesTheCopies(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "kept")))
	f.outcomes["kept"] = mail.Outcome{State: mail.Delivered}
	catchUp(t, b)
	b.mailbox = meddling{f, func() { check(t, os.MkdirAll(string(b.file)+".new/stuck", 0o700)) }}
	if err := b.Remove("b"); !errors.Is(err, mail.ErrDiskFull) {
		t.Fatalf("it got %v", err)
	}
	expect(t, onANewDisk(t, f), "sent kept", "outcome delivered")
}

func TestCallsEndWhileTheDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, _ := newBook(t)
		check(t, b.Begin())
		thawed := make(chan struct{})
		syncFile = func(*os.File) error { <-thawed; return nil }
		defer func() { syncFile = (*os.File).Sync }()
		call := func() error {
			_, err := Call(b, func() (any, error) { return nil, say(b, "x") })
			return err
		}
		if first, second := call(), call(); !errors.Is(first, context.Canceled) || !errors.Is(second, mail.ErrCatchingUp) {
			t.Errorf("they got %v and %v", first, second)
		}
		close(thawed)
		synctest.Wait()
		check(t, call())
	})
}

func TestARestartDropsNothingForOthersUnreadMail(t *testing.T) {
	dir, f, unread := t.TempDir(), newFake(), newFake()
	s := idleShelf(t, dir, folder.InFolder, 32<<20, 1<<30)
	hers := begun(t, s, ana, f)
	looksAt(t, hers, "image/jpeg", photos(40)...)
	_, err := hers.PrepareFreeing(t.Context())
	unread.arrive(photos(30)...)
	check(t, errors.Join(err, begun(t, s, bob, unread).copyInbox()))
	notes := len(f.notes)

	s = idleShelf(t, dir, folder.InFolder, 32<<20, 1<<30)
	hers = begun(t, s, ana, f)
	trim(t, s)
	if catchUp(t, hers); len(hers.received) != 40 || len(f.notes) != notes {
		t.Errorf("she has %d of 40 photos, and %d of %d notes", len(hers.received), len(f.notes), notes)
	}
}

func TestABookThatNobodyUsesCountsAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, f := t.TempDir(), newFake()
		looksAt(t, begun(t, idleShelf(t, dir, folder.InFolder, 32<<20, 1<<30), ana, f), "image/jpeg", photos(20)...)
		s, opens := newShelf(t.Context(), dir, folder.InFolder, budgetFor(32<<20, 1<<30)), time.Now().Add(time.Minute)
		s.open(newFake())
		s.OpenAll(func(tray mail.Tray) (*Book, error) {
			if time.Now().Before(opens) {
				return nil, mail.ErrCatchingUp
			}
			return s.Book(tray, f)
		})
		if synctest.Wait(); s.total.history < 1<<20 {
			t.Errorf("the books take %+v", s.total)
		}
	})
}

func TestTheCursorsOfUnreadMailPushOutNoHistory(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	b.mostHistory = 2000
	looksAt(t, b, "", "read")
	for range 100 {
		f.arrive("unread")
		check(t, b.copyInbox())
	}
	if entries := readAll(t, b); string(entries[0].Body) != "read" || b.history() > 2*b.mostHistory {
		t.Errorf("the history takes %d, and begins with %+v", b.history(), entries[0])
	}
}

func TestABookCopiesAgainOnceOthersHaveRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, her, him := newShelf(t.Context(), t.TempDir(), folder.InFolder, budgetFor(8<<20, 1<<30)), newFake(), newFake()
		him.arrive(photos(12)...)
		his := begun(t, s, bob, him)
		synctest.Wait()
		her.arrive(photos(10)...)
		hers := begun(t, s, ana, her)
		if synctest.Wait(); !hers.crowded() {
			t.Fatal("she has room")
		}
		for _, m := range him.inbox {
			check(t, his.MarkRead("b", []string{m.ID}))
		}
		time.Sleep(time.Minute)
		if got := len(readAll(t, hers)); got != 10 {
			t.Errorf("she has %d of 10", got)
		}
	})
}

package conversation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// fake is a mailbox whose cursors count messages, and whose ids are idempotency keys.
type fake struct {
	torn     []tornNote
	inbox    []mail.Message
	outcomes map[string]mail.Outcome
	notes    []mail.Note
	noteErr  error
	catchUps int
	purges   int
	noteRoom int // in bytes, or 0 for no limit
	err      error
	looks    int
	reviews  int
	grown    chan struct{}
}

func (f *fake) Send(o mail.Offer) (mail.Accepted, error) {
	f.outcomes[o.IdempotencyKey] = mail.Outcome{State: mail.Pending}
	return mail.Accepted{ID: o.IdempotencyKey}, nil
}

func (f *fake) Sent(id string) (mail.Outcome, error) {
	if outcome, ok := f.outcomes[id]; ok {
		return outcome, f.err
	}
	return mail.Outcome{}, mail.ErrNoSuchID
}

func (f *fake) Cancel(id string) (mail.Outcome, error) {
	if _, ok := f.outcomes[id]; ok {
		f.outcomes[id] = mail.Outcome{State: mail.Failed, Reason: mail.Expired}
	}
	return f.Sent(id)
}

func (f *fake) IDOf(o mail.Offer) (string, error) { return o.IdempotencyKey, nil }

func (f *fake) Inbox(after string, limit int) ([]mail.Message, string, error) {
	f.looks++
	from, err := strconv.ParseUint("0"+after, 10, 31)
	if err != nil || int(from) > len(f.inbox) {
		return nil, "", mail.ErrBadCursor
	}
	start := int(from)
	end := min(start+limit, len(f.inbox))
	return f.inbox[start:end], fmt.Sprint(end), f.err
}

func (f *fake) Review() error { f.reviews++; return nil }

func (f *fake) InboxGrowth() <-chan struct{}   { return f.grown }
func (f *fake) OutcomeGrowth() <-chan struct{} { return f.grown }

func (f *fake) arrive(bodies ...string) {
	for _, body := range bodies {
		f.inbox = append(f.inbox, mail.Message{ID: fmt.Sprint(len(f.inbox)), From: "b", Body: []byte(body), Place: mail.Place{Run: 1, Number: uint64(len(f.inbox))}})
	}
}

// do changes the mailbox while its follower sleeps, and lets that catch up.
func (f *fake) do(change func()) {
	time.Sleep(time.Minute)
	synctest.Wait()
	change()
	grown := f.grown
	f.grown = make(chan struct{})
	close(grown)
	time.Sleep(time.Minute)
	synctest.Wait()
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newBook(t *testing.T) (*Book, *fake) {
	f := newFake()
	return Open(t.TempDir(), f), f
}

func (b *Book) reopen() *Book { return Open(filepath.Dir(string(b.file)), b.mailbox) }

func (b *Book) limitTo(most int64) { b.most, b.mostHistory = most, most }

func (b *Book) readCursor() (string, error) {
	shown, err := b.PrepareFreeing(context.Background())
	return shown.Cursor, err
}

func readAll(t *testing.T, b *Book) (entries []client.Entry) {
	t.Helper()
	for page := (client.ConversationPage{More: true}); page.More; entries = append(entries, page.Entries...) {
		var err error
		page, err = b.Read(page.Cursor)
		check(t, err)
	}
	return entries
}

func expect(t *testing.T, b *Book, want ...string) {
	t.Helper()
	var got []string
	for _, e := range readAll(t, b) {
		got = append(got, strings.Join(strings.Fields(fmt.Sprint(e.Kind, " ", string(e.Body), " ", e.State, " ", e.Reason)), " "))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func say(b *Book, text string) error {
	_, err := b.Say(mail.Offer{To: "b", Body: []byte(text), IdempotencyKey: text})
	return err
}

func TestFollow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, f := newBook(t)
		ctx, stop := context.WithCancel(t.Context())
		go b.Follow(ctx)
		f.do(func() { f.inbox = []mail.Message{{Body: []byte("old"), Age: time.Hour, Urgent: true}} })
		if err := say(b, "early"); f.looks != 0 || !errors.Is(err, ErrNotKept) || len(f.outcomes) != 0 {
			t.Errorf("a book that is not kept looked %d times, and said %v", f.looks, err)
		}
		f.do(func() { check(t, b.Begin()) })
		f.do(func() { f.arrive("new") })
		f.do(func() { check(t, say(b, "x")) })
		f.do(func() { f.outcomes["x"] = mail.Outcome{State: mail.Failed, Reason: mail.Unconfirmed} })
		f.do(func() { check(t, say(b, "y")) })
		f.do(func() { delete(f.outcomes, "y") })
		looks := f.looks
		if f.do(stop); f.looks > looks+1 {
			t.Errorf("an idle book looked %d times", f.looks-looks)
		}
		b = b.reopen()
		ctx, stop = context.WithCancel(t.Context())
		go b.Follow(ctx)
		f.do(func() { f.outcomes["x"] = mail.Outcome{State: mail.Delivered} })
		f.do(stop)
		expect(t, b, "received old", "received new", "sent x", "outcome failed unconfirmed", "sent y", "outcome failed unknown", "outcome delivered")
		if entries := readAll(t, b); entries[1].At.Sub(entries[0].At) < time.Hour || !entries[0].Urgent || len(b.open) != 0 {
			t.Errorf("%d open: %+v", len(b.open), entries)
		}
	})
}

func TestCancel(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	check(t, say(b, "x"))
	for _, id := range []string{"of a program", "cut off"} {
		f.Send(mail.Offer{IdempotencyKey: id})
	}
	for _, id := range []string{"x", "of a program"} {
		_, err := b.Cancel(id)
		check(t, err)
	}
	_, err := b.Unsay(mail.Offer{IdempotencyKey: "cut off", Body: []byte("y")}, "")
	check(t, err)
	if _, err := b.Unsay(mail.Offer{IdempotencyKey: "never taken"}, ""); !errors.Is(err, mail.ErrNoSuchID) || len(f.outcomes) != 3 {
		t.Errorf("got %v, and the node has %v", err, f.outcomes)
	}
	b = b.reopen()
	check(t, b.copyOutcomes())
	expect(t, b, "sent x", "cancel", "sent y", "cancel", "outcome failed expired", "outcome failed expired")
}

func TestAFailedWriteMovesNoCursor(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	path := string(b.file)
	check(t, os.Rename(path, path+"-away"))
	f.arrive("one")
	if b.copyInbox() == nil {
		t.Error("the copy did not fail")
	}
	if err := say(b, "x"); !errors.Is(err, context.Canceled) {
		t.Errorf("a message that was sent and not entered gave %v", err)
	}
	check(t, os.Rename(path+"-away", path))
	if page, _ := b.Read(""); page.Trouble == "" || page.InboxCursor != "" {
		t.Errorf("%+v", page)
	}
	check(t, b.copyInbox())
	check(t, say(b, "x"))
	expect(t, b, "received one", "sent x")
}

func TestWhatDamageCostIsCopiedAgain(t *testing.T) {
	for _, restart := range []bool{false, true} {
		b, f := newBook(t)
		check(t, b.Begin())
		f.arrive("one", "two", "three")
		check(t, b.copyInbox())
		text, err := os.ReadFile(string(b.file))
		check(t, err)
		check(t, os.WriteFile(string(b.file), []byte(strings.Replace(string(text), `"id":"1"`, `"id":"1?`, 1)), 0o600))
		if restart {
			b = b.reopen()
		}
		if page, _ := b.Read(""); page.InboxCursor != "" {
			t.Errorf("the cursor %s would free a message that is not in the book", page.InboxCursor)
		}
		b = b.reopen()
		check(t, b.copyInbox())
		expect(t, b, "received one", "gap", "received three", "received two")
	}
}

// Release 245135b has trimmed this file, and dropped a message that nobody had seen.
func TestAReleasedFileOpensWhole(t *testing.T) {
	b, f := newBook(t)
	f.arrive("dropped", "kept")
	check(t, os.WriteFile(string(b.file), []byte(`{"kind":"gap","inbox":"2"}
{"kind":"received","id":"freed","with":"b","body":"b2xk","at":"2027-01-01T00:00:00Z"}
{"kind":"received","id":"1","with":"b","body":"a2VwdA==","at":"2027-01-01T00:00:00Z","inbox":"2"}

{"kind":"sent","id":"x","with":"b","body":"eA==","at":"2027-01-01T00:00:00Z","key":"x"}

{"kind":"outcome","id":"x","at":"2027-01-01T00:00:01Z","state":"delivered"}
`), 0o600))
	b = b.reopen()
	check(t, b.copyInbox())
	expect(t, b, "gap", "received old", "received kept", "sent x", "outcome delivered", "received dropped")
}

func TestAWriteThatWasCutShortIsMadeAgain(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	for _, body := range []string{"one", "two"} {
		f.arrive(body)
		check(t, b.copyInbox())
	}
	text, err := os.ReadFile(string(b.file))
	check(t, err)
	check(t, os.WriteFile(string(b.file), text[:bytes.LastIndex(text, []byte(`"body"`))], 0o600))
	b = b.reopen()
	check(t, b.copyInbox())
	expect(t, b, "received one", "gap", "received two")
}

func TestOnlyWhatWasShownIsDropped(t *testing.T) {
	long.Test(t)
	b, f := newBook(t)
	check(t, b.Begin())
	const messages = 2 * (2 * maxShare) / mail.MaxBody
	f.arrive(slices.Repeat([]string{strings.Repeat("x", mail.MaxBody)}, messages)...)
	f.inbox[0].From = "never-opened"
	for shown, rounds := 1, 0; shown < messages; rounds++ {
		check(t, b.copyInbox())
		if rounds%2 == 1 {
			b = b.reopen()
		}
		var ids []string
		entries := slices.DeleteFunc(readAll(t, b), func(e client.Entry) bool { return e.Kind == client.EntryGap || e.Kind == client.EntryRead })
		for _, e := range entries {
			if e.ID == fmt.Sprint(shown) {
				ids, shown = append(ids, e.ID), shown+1
			}
		}
		page, _ := b.Read("")
		info, err := os.Stat(string(b.file))
		check(t, err)
		if entries[0].With != "never-opened" || page.InboxCursor != fmt.Sprint(shown) || page.Unread != 1+len(ids) ||
			len(ids) == 0 || !page.Full && shown < messages || info.Size() > 2*maxShare+copyBatch*2*mail.MaxBody {
			t.Fatalf("after %d: %d new, the first from %s, cursor %s, %d unread, %d bytes", shown, len(ids), entries[0].With, page.InboxCursor, page.Unread, info.Size())
		}
		check(t, b.MarkRead("b", append(ids, "0")))
	}
	entries := slices.DeleteFunc(readAll(t, b), func(e client.Entry) bool { return e.Kind == client.EntryRead })
	if entries[0].Kind != client.EntryGap || len(entries) < 40 || entries[len(entries)-1].ID != fmt.Sprint(messages-1) {
		t.Errorf("%d entries, the first a %s", len(entries), entries[0].Kind)
	}
}

func TestOpenMessagesAreBounded(t *testing.T) {
	b, _ := newBook(t)
	check(t, b.Begin())
	for i := range maxOpen - 1 {
		check(t, b.enter(line{Entry: client.Entry{Kind: client.EntrySent, ID: fmt.Sprint(i)}}))
	}
	check(t, say(b, "last"))
	if _, busy := errors.AsType[*mail.Busy](say(b, "too many")); !busy {
		t.Error("it was not refused")
	}
	check(t, say(b, "last"))
}

func TestARepeatIsNotRefusedForWantOfConversations(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "sent")))
	b = Open(t.TempDir(), f)
	check(t, say(b, "sent"))
	if err := say(b, "new"); !errors.Is(err, ErrNotKept) {
		t.Error(err)
	}
}

func TestARepeatBeforeTheStartIsEnteredUnlessTheConversationsWereStopped(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "noted")))
	f.outcomes["unanswered"] = mail.Outcome{State: mail.Pending}
	b = Open(filepath.Join(t.TempDir(), "new"), f)
	check(t, errors.Join(say(b, "noted"), say(b, "unanswered"), say(b, "unanswered")))
	b = b.reopen()
	check(t, b.Begin())
	catchUp(t, b)
	expect(t, b, "sent noted", "sent unanswered")

	check(t, b.Erase())
	b = b.reopen()
	check(t, errors.Join(say(b, "unanswered"), b.Begin()))
	catchUp(t, b)
	expect(t, b)
}

func FuzzFile(f *testing.F) {
	f.Add(`{"kind":"sent","id":"a","body":"eA==","at":"2027-01-01T00:00:00Z"}`+"\n"+`{"kind":"received","copied":"foreign"}`+"\n{", "3")
	f.Fuzz(func(t *testing.T, text, offset string) {
		b, mailbox := newBook(t)
		check(t, os.WriteFile(string(b.file), []byte(text), 0o600))
		b = b.reopen()
		_, err := b.Read(b.edition + "." + offset)
		check(t, errors.Join(err, b.copyInbox(), b.copyOutcomes()))
		mailbox.arrive("a", "b")
		check(t, errors.Join(b.copyInbox(), say(b, "x")))
		if entries := readAll(t, b); entries[len(entries)-1].ID != "x" {
			t.Errorf("the newest entry is lost: %+v", entries)
		}
	})
}

func (b *Book) spoil(t *testing.T, old, new string) {
	t.Helper()
	text, err := os.ReadFile(string(b.file))
	if err != nil || !strings.Contains(string(text), old) {
		t.Fatalf("no %q in %s: %v", old, text, err)
	}
	check(t, os.WriteFile(string(b.file), []byte(strings.Replace(string(text), old, new, 1)), 0o600))
}

func TestAFlippedBitChangesNoText(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	f.arrive("10 mg")
	check(t, b.copyInbox())
	b.spoil(t, "MTAgbWc=", "MTEgbWc=")
	b = b.reopen()
	check(t, b.copyInbox())
	expect(t, b, "gap", "received 10 mg")
}

func TestNoCursorIsGivenForWhatIsNotSynced(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	f.arrive("evacuate")
	check(t, b.copyInbox())
	syncFile = func(*os.File) error { return syscall.EIO }
	b = b.reopen()
	page, err := b.Read("")
	syncFile = (*os.File).Sync
	if err != nil || len(page.Entries) != 1 || page.InboxCursor != "" {
		t.Errorf("got %+v, %v", page, err)
	}
	if page, _ := b.Read(""); page.InboxCursor != "1" {
		t.Errorf("once the disk works: %+v", page)
	}
}

func TestTheBookKeepsToItsShareOfASmallDisk(t *testing.T) {
	long.Test(t)
	const disk = 12 << 20
	b, f := newBook(t)
	b.limitTo(shareOf(disk))
	check(t, b.Begin())
	f.arrive(slices.Repeat([]string{strings.Repeat("x", 30_000)}, 400)...)
	for i := range f.inbox {
		check(t, errors.Join(b.copyInbox(), b.MarkRead("b", []string{fmt.Sprint(i)})))
		if info, err := os.Stat(string(b.file)); err != nil || info.Size() > disk/3 {
			t.Fatalf("after %d messages the file has %d bytes: %v", i, info.Size(), err)
		}
	}
	if page, _ := b.Read(""); page.Unread != 0 || page.InboxCursor != "400" {
		t.Errorf("%d are unread, and the cursor is %s", page.Unread, page.InboxCursor)
	}
}

func TestBeginningKeepsAFileThatHasTurnedUp(t *testing.T) {
	b, f := newBook(t)
	early := Open(filepath.Dir(string(b.file)), f)
	check(t, errors.Join(b.Begin(), say(b, "come at noon"), early.Begin()))
	expect(t, early, "sent come at noon")
}

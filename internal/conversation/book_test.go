package conversation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// fake is a mailbox whose cursors count messages, and whose ids are idempotency keys.
type fake struct {
	inbox    []mail.Message
	acked    int
	outcomes map[string]mail.Outcome
	err      error
	looks    int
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
	start := max(int(from), f.acked)
	end := min(start+limit, len(f.inbox))
	return f.inbox[start:end], fmt.Sprint(end), f.err
}

func (f *fake) Ack(cursor string) (err error)  { f.acked, err = strconv.Atoi(cursor); return err }
func (f *fake) InboxGrowth() <-chan struct{}   { return f.grown }
func (f *fake) OutcomeGrowth() <-chan struct{} { return f.grown }

func (f *fake) arrive(bodies ...string) {
	for _, body := range bodies {
		f.inbox = append(f.inbox, mail.Message{ID: fmt.Sprint(len(f.inbox)), From: "b", Body: []byte(body)})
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
	f := &fake{outcomes: map[string]mail.Outcome{}, grown: make(chan struct{})}
	return Open(t.TempDir(), f), f
}

func (b *Book) reopen() *Book { return Open(filepath.Dir(string(b.file)), b.mailbox) }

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
		if entries := readAll(t, b); entries[1].At.Sub(entries[0].At) < time.Hour || !entries[0].Urgent || f.acked != 0 || len(b.open) != 0 {
			t.Errorf("%d acknowledged, %d open: %+v", f.acked, len(b.open), entries)
		}
	})
}

func TestAnAcknowledgementWaitsForTheCopy(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	f.arrive(slices.Repeat([]string{"a"}, 3*copyBatch)...)
	f.err = mail.ErrCatchingUp
	if err := b.Ack("96"); !errors.Is(err, f.err) || f.acked != 0 {
		t.Errorf("got %v, and %d are acknowledged", err, f.acked)
	}
	f.err = nil
	check(t, b.Ack("96"))
	if n := len(readAll(t, b)); n != 96 || f.acked != 96 {
		t.Errorf("%d are copied, and %d acknowledged", n, f.acked)
	}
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
	_, err := b.Unsay(mail.Offer{IdempotencyKey: "cut off", Body: []byte("y")})
	check(t, err)
	if _, err := b.Unsay(mail.Offer{IdempotencyKey: "never taken"}); !errors.Is(err, mail.ErrNoSuchID) || len(f.outcomes) != 3 {
		t.Errorf("got %v, and the node has %v", err, f.outcomes)
	}
	b = b.reopen()
	check(t, b.copyOutcomes())
	expect(t, b, "sent x", "cancel", "sent y", "cancel", "outcome failed expired", "outcome failed expired")
}

func TestAFailedWriteIsOwnedUpTo(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	path := string(b.file)
	check(t, os.Rename(path, path+"-away"))
	f.arrive("taken", "left")
	check(t, b.Ack("1"))
	if err := say(b, "x"); !errors.Is(err, context.Canceled) {
		t.Errorf("a message that was sent and not entered gave %v", err)
	}
	check(t, os.Rename(path+"-away", path))
	if page, _ := b.Read(""); page.Trouble == "" {
		t.Error("no trouble is shown")
	}
	check(t, b.copyInbox())
	check(t, say(b, "x"))
	expect(t, b, "gap", "received left", "sent x")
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
	check(t, os.WriteFile(string(b.file), text[:len(text)-5], 0o600))
	b = b.reopen()
	check(t, b.copyInbox())
	expect(t, b, "received one", "gap", "received two")
}

func TestTheFileIsBounded(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	early, _ := b.Read("")
	const messages = 2 * maxFile / mail.MaxBody
	f.arrive(slices.Repeat([]string{strings.Repeat("x", mail.MaxBody)}, messages)...)
	check(t, b.copyInbox())
	info, err := os.Stat(string(b.file))
	check(t, err)
	if page, _ := b.Read(early.Cursor); !page.Afresh || !page.More || info.Size() > maxFile {
		t.Errorf("the file has %d bytes; afresh %t, more %t", info.Size(), page.Afresh, page.More)
	}
	b = b.reopen()
	check(t, b.copyInbox())
	entries := readAll(t, b)
	if entries[0].Kind != client.EntryGap || len(entries) < 40 {
		t.Fatalf("%d entries, the first a %s", len(entries), entries[0].Kind)
	}
	for i, e := range entries[1:] {
		if want := fmt.Sprint(messages - len(entries) + 1 + i); e.ID != want {
			t.Fatalf("got message %s, want %s", e.ID, want)
		}
	}
}

func TestOpenMessagesAreBounded(t *testing.T) {
	b, _ := newBook(t)
	check(t, b.Begin())
	for i := range maxOpen - 1 {
		b.note(line{Entry: client.Entry{Kind: client.EntrySent, ID: fmt.Sprint(i)}})
	}
	check(t, say(b, "last"))
	if _, busy := errors.AsType[*mail.Busy](say(b, "too many")); !busy {
		t.Error("it was not refused")
	}
}

func FuzzFile(f *testing.F) {
	f.Add(`{"kind":"sent","id":"a","body":"eA==","at":"2027-01-01T00:00:00Z"}`+"\n"+`{"kind":"received","inbox":"foreign"}`+"\n{", "3")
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

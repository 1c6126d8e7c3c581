package forward

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/bulletin"
)

const backlog = 50

// numbered has that many messages. Their ids and cursors count from 1.
type numbered struct {
	Node
	ack func(cursor int) error
}

func (numbered) Next(_ identity.Name, after string) ([]client.Message, string, error) {
	n, _ := strconv.Atoi(after)
	if n == backlog {
		return nil, after, nil
	}
	return []client.Message{{ID: strconv.Itoa(n + 1)}}, strconv.Itoa(n + 1), nil
}

func (numbered) AwaitDisk(context.Context) {}

func (n numbered) Ack(_ identity.Name, cursor string) error {
	upTo, _ := strconv.Atoi(cursor)
	return n.ack(upTo)
}

func (numbered) InboxGrowth() <-chan struct{}            { return nil }
func (numbered) BulletinGrowth() <-chan struct{}         { return nil }
func (numbered) Bulletins(string) (bulletin.Page, error) { return bulletin.Page{}, nil }
func (numbered) Tried(identity.Name, error)              {}

func TestAcknowledgementsHoldNothingUpAndNeverPassTheServer(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var taken, tries, acks, acked atomic.Int32
	all := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tries.Add(1)%20 == 1 {
			w.WriteHeader(http.StatusBadGateway)
		} else if id, n := r.Header.Get("Idempotency-Key"), int(taken.Add(1)); id != strconv.Itoa(n) {
			t.Errorf("message %d is %s", n, id)
		} else if n == backlog {
			close(all)
		}
	}))
	defer server.Close()
	node := numbered{ack: func(cursor int) error {
		if cursor > int(taken.Load()) {
			t.Errorf("%d is acknowledged before the server has it", cursor)
		}
		select {
		case <-all:
		case <-ctx.Done():
		}
		if acks.Add(1) == 1 {
			return errors.New("the disk is full")
		}
		if cursor == backlog {
			acked.Store(backlog)
			stop()
		}
		return nil
	}}
	hook, _ := url.Parse(server.URL)
	Run(ctx, func(folder.Forward) Node { return node }, t.TempDir(), []folder.Forward{{Name: "hook", Webhook: hook}})
	if acked.Load() != backlog || acks.Load() > 3+backlog/mostRepeats {
		t.Errorf("%d were acknowledged, in %d calls", acked.Load(), acks.Load())
	}
}

// mostRepeats is not taken from the code, so that a change there moves no test's limit.
const mostRepeats = 16

func TestASlowAcknowledgementLeavesFewMessagesToRepeat(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Idempotency-Key") == strconv.Itoa(backlog) {
			stop()
		}
	}))
	defer server.Close()
	begun, friendsAnswer := make(chan int, backlog), make(chan struct{})
	node := numbered{ack: func(cursor int) error { begun <- cursor; <-friendsAnswer; return nil }}
	hook, _ := url.Parse(server.URL)
	var running sync.WaitGroup
	defer running.Wait()
	defer close(friendsAnswer)
	running.Go(func() {
		Run(ctx, func(folder.Forward) Node { return node }, t.TempDir(), []folder.Forward{{Name: "hook", Webhook: hook}})
	})
	// The last message was cut off by the stop.
	for cursors := []int{0}; ; {
		select {
		case cursor := <-begun:
			cursors = append(cursors, cursor)
		case <-time.After(20 * time.Second):
			t.Fatalf("acknowledgements began only at %v", cursors)
		}
		reached := 0
		for _, cursor := range slices.Sorted(slices.Values(cursors)) {
			if cursor <= reached+mostRepeats {
				reached = cursor
			}
		}
		if reached >= backlog-1 {
			return
		}
	}
}

// warned has one bulletin and no mail. It calls idle once a forward has nothing to send.
type warned struct {
	numbered
	idle func()
}

func (warned) Next(identity.Name, string) ([]client.Message, string, error) { return nil, "", nil }

func (warned) BulletinGrowth() <-chan struct{} {
	always := make(chan struct{})
	close(always)
	return always
}

func (w warned) Bulletins(after string) (bulletin.Page, error) {
	if after != "" {
		w.idle()
		return bulletin.Page{Cursor: after}, nil
	}
	return bulletin.Page{Bulletins: []bulletin.Bulletin{{ID: "b"}}, Cursor: "b", Changed: true}, nil
}

func TestANewServerGetsTheBulletinsInForce(t *testing.T) {
	got, dir := make(chan string, 3), t.TempDir()
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { got <- r.URL.Path }))
	defer server.Close()
	for _, path := range []string{"/old", "/old", "/new"} {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		to, _ := url.Parse(server.URL + path)
		Run(ctx, func(folder.Forward) Node { return warned{idle: stop} }, dir, []folder.Forward{{Name: "pager", Webhook: to}})
	}
	if len(got) != 2 || <-got != "/old" || <-got != "/new" {
		t.Error("each server must get it once")
	}
}

type warnedTwice struct{ warned }

func (warnedTwice) Bulletins(string) (bulletin.Page, error) {
	return bulletin.Page{Bulletins: []bulletin.Bulletin{{ID: "first"}, {ID: "second"}}}, nil
}

func TestOnlyABulletinThatIsRefusedIsPassed(t *testing.T) {
	for status, want := range map[int]string{422: "first second first ", 429: "first first ", 503: "first first "} {
		ids, got := make(chan string, 4), ""
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			id := r.Header.Get("Idempotency-Key")
			if ids <- id; id == "first" {
				w.WriteHeader(status)
			}
		}))
		to, _ := url.Parse(server.URL)
		f := &forward{destination: destination{Forward: folder.Forward{Webhook: to}, account: new(account)}, node: warnedTwice{}}
		f.nextBulletin(t.Context())
		_, err := f.nextBulletin(t.Context())
		for server.Close(); len(ids) > 0; {
			got += <-ids + " "
		}
		if got != want || err == nil {
			t.Errorf("with %d, the server gets %q: %v", status, got, err)
		}
	}
}

func TestABulletinOnWhichAServerKeepsFailingIsPassed(t *testing.T) {
	const hangsUp = 0
	for status, passes := range map[int]bool{500: true, 502: true, 504: true, hangsUp: true, 429: false, 503: false} {
		ids, got := make(chan string, 2*mostFailures), ""
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			id := r.Header.Get("Idempotency-Key")
			io.Copy(io.Discard, r.Body)
			if ids <- id; id == "first" && status == hangsUp {
				panic(http.ErrAbortHandler)
			} else if id == "first" {
				w.WriteHeader(status)
			}
		}))
		to, _ := url.Parse(server.URL)
		f := &forward{destination: destination{Forward: folder.Forward{Webhook: to}, account: new(account)}, node: warnedTwice{}}
		for range mostFailures {
			f.nextBulletin(t.Context())
		}
		for server.Close(); len(ids) > 0; {
			got += <-ids + " "
		}
		if rest, inOrder := strings.CutPrefix(got, strings.Repeat("first ", mostFailures)); !inOrder || passes != (rest == "second ") {
			t.Errorf("with %d, the server gets %q", status, got)
		}
	}
}

func TestARestartRepeatsNoBulletinThatHasPassedARefusedOne(t *testing.T) {
	var taken atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Idempotency-Key") == "first" {
			w.WriteHeader(http.StatusUnprocessableEntity)
		} else {
			taken.Add(1)
		}
	}))
	defer server.Close()
	to, _ := url.Parse(server.URL)
	path := t.TempDir() + "/forwarded"
	for range 2 {
		f := &forward{destination: destination{Forward: folder.Forward{Webhook: to}, account: new(account)}, node: warnedTwice{}}
		f.file.Path = path
		f.readCursor()
		f.nextBulletin(t.Context())
		f.nextBulletin(t.Context())
	}
	if taken.Load() != 1 {
		t.Errorf("the server has taken it %d times", taken.Load())
	}
}

// withdrawing has a second bulletin until its server has had a request.
type withdrawing struct {
	warned
	requests chan string
}

func (w withdrawing) Bulletins(string) (bulletin.Page, error) {
	page, err := warnedTwice{}.Bulletins("")
	if len(w.requests) > 0 {
		page.Bulletins = page.Bulletins[:1]
	}
	return page, err
}

func TestABulletinThatEndsDuringARefusalIsNotSent(t *testing.T) {
	node := withdrawing{requests: make(chan string, 2)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		node.requests <- r.Header.Get("Idempotency-Key")
		w.WriteHeader(http.StatusUnprocessableEntity)
	}))
	defer server.Close()
	to, _ := url.Parse(server.URL)
	f := &forward{destination: destination{Forward: folder.Forward{Webhook: to}, account: new(account)}, node: node}
	if _, err := f.nextBulletin(t.Context()); err == nil || len(node.requests) != 1 {
		t.Errorf("the server gets %d requests: %v", len(node.requests), err)
	}
}

// skipping has lost its first message once it is told so.
type skipping struct {
	numbered
	skipped *atomic.Bool
}

func (s skipping) Next(reader identity.Name, after string) ([]client.Message, string, error) {
	if after == "" && s.skipped.Load() {
		after = "1"
	}
	return s.numbered.Next(reader, after)
}

// losingPlace refuses the cursor behind the first message.
type losingPlace struct{ numbered }

func (l losingPlace) Next(reader identity.Name, after string) ([]client.Message, string, error) {
	if after == "1" {
		return nil, "", &mail.LostPlace{Cursor: "01"}
	}
	return l.numbered.Next(reader, after)
}

func TestAForwardGoesOnFromALostPlace(t *testing.T) {
	f := &forward{node: losingPlace{}, taken: "1"}
	if next, cursor, err := f.next(); len(next) != 1 || next[0].ID != "2" || cursor != "2" {
		t.Error(next, cursor, err)
	}
}

func TestASkipEndsTheForwardsPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int32
		node := skipping{skipped: new(atomic.Bool)}
		f := &forward{destination: destination{Forward: folder.Forward{Webhook: &url.URL{Scheme: "none"}}, account: new(account)}, node: node}
		go repeat(t.Context(), node.InboxGrowth, f.wayIsClear, func(ctx context.Context) (bool, error) {
			tries.Add(1)
			return f.nextMessage(ctx)
		})
		time.Sleep(time.Minute)
		before := tries.Load()
		node.skipped.Store(true)
		if time.Sleep(time.Second); before > 9 || tries.Load() == before {
			t.Errorf("%d tries before the skip, and %d a second later", before, tries.Load())
		}
	})
}

// awaitsPerson has an empty inbox, once its person has been added.
type awaitsPerson struct {
	numbered
	added, warns *atomic.Bool
}

func (a awaitsPerson) Next(identity.Name, string) ([]client.Message, string, error) {
	if !a.added.Load() {
		return nil, "", mail.ErrNoSuchPerson
	}
	return nil, "", nil
}

func (a awaitsPerson) Tried(_ identity.Name, err error) { a.warns.Store(err != nil) }

func TestAForwardsWarningEndsOnceItsPersonIsAdded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := awaitsPerson{added: new(atomic.Bool), warns: new(atomic.Bool)}
		f := &forward{node: node}
		go repeat(t.Context(), node.InboxGrowth, f.wayIsClear, f.nextMessage)
		time.Sleep(time.Minute)
		before := node.warns.Load()
		node.added.Store(true)
		if time.Sleep(time.Second); !before || node.warns.Load() {
			t.Errorf("it warns before: %v, and a second after: %v", before, node.warns.Load())
		}
	})
}

package mailbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
)

// countedReads is a desk that counts the bytes that are read of its disk.
type countedReads struct {
	*desk
	bytes int
}

func (c *countedReads) Read(log string, index uint64) []byte {
	record := c.desk.Read(log, index)
	c.bytes += len(record)
	return record
}

// The node relays nothing while a call of its box lasts.
func TestNoCallReadsAWholeLargeLog(t *testing.T) {
	const letters = 200
	for name, origin := range map[string]disk.Origin{"a start": {}, "a catch-up": {Suspect: "it is a copy"}} {
		r := newRig(t)
		for range letters {
			r.own.offer("own", mail.MaxBody, time.Hour)
			r.run(time.Millisecond)
		}
		host := &countedReads{desk: r.own}
		r.own.box = New(r.now, Config{Self: r.own.box.self, Origin: origin, NewImporter: NoImports}, host, r.own)
		var accepted error = mail.ErrInDoubt
		r.own.box.Send(r.now, mail.Offer{To: "own", Deadline: time.Hour}, func(_ mail.Accepted, err error) { accepted = err })
		for calls := 0; r.own.box.inbox == nil; calls++ {
			if _, _, err := r.own.box.Inbox(r.now, "", 1); err == nil || calls > letters {
				t.Fatalf("at %s, after %d calls, the inbox gives %v", name, calls, err)
			}
			host.bytes, r.now = 0, r.now+1
			if r.own.advance(); host.bytes > letters*mail.MaxBody/4 {
				t.Fatalf("at %s one call read %d bytes", name, host.bytes)
			}
		}
		if r.own.advance(); r.unread() != letters+1 || accepted != nil {
			t.Errorf("after %s it has %d letters, and an early offer got %v", name, r.unread(), accepted)
		}
	}
}

func TestNoCallIndexesAWholeLargeLog(t *testing.T) { isIndexedInSteps(t, "own") }

func TestNoCallIndexesAWholeLargeOutbox(t *testing.T) {
	knownissue.Expect(t, "A node with much waiting mail stops relaying for a moment when it opens")
	isIndexedInSteps(t, "absent")
}

func isIndexedInSteps(t *testing.T, to identity.Name) {
	const letters = 50_000
	r := newRig(t)
	for i := range letters {
		if r.own.offer(to, 0, time.Hour); i%1000 == 0 {
			r.run(time.Millisecond)
		}
	}
	r.run(time.Millisecond)
	box := New(r.now, Config{Self: r.own.box.self, NewImporter: NoImports}, r.own, r.own)
	var status mail.Status
	deadlines := false
	for now := r.now; box.inbox == nil; now++ {
		if box.Advance(now); box.loading != nil {
			box.loading.inbox.Describe(&status)
			deadlines = box.loading.outbox.HasDeadlines()
		}
	}
	if status.Unread == 0 && !deadlines {
		t.Errorf("one call indexed all %d letters", letters)
	}
}

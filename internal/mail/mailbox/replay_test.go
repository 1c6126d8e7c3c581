package mailbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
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
	knownissue.Expect(t, "A node with much stored mail stops relaying for a moment when it opens")
	const letters = 200
	r := newRig(t)
	for range letters {
		r.own.offer("own", mail.MaxBody, time.Hour)
		r.run(time.Millisecond)
	}
	host := &countedReads{desk: r.own}
	box := New(r.now, Config{Self: r.own.box.self, Origin: disk.Origin{}, NewImporter: noImports}, host, r.own)
	host.bytes = 0
	if box.Advance(r.now); host.bytes > letters*mail.MaxBody/2 {
		t.Errorf("one call read %d bytes", host.bytes)
	}
}

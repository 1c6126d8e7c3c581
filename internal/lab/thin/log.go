package thin

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
)

// RetryAfter is how long a client waits before it repeats an offer that was refused.
const RetryAfter = time.Second

// LeastText is the size of the number that each text begins with.
const LeastText = 4

// A Network is nodes that have just started on empty disks, each with a client that tells a Log what it sees.
type Network interface {
	// Now is the time since the start.
	Now() time.Duration
	// Pass lets some time pass. It fails if the measurement is to end.
	Pass(time.Duration) error
	// Offer has a client offer a text until it is accepted, and then follow it until it is settled.
	Offer(*Text)
	// Air is all that the medium has carried.
	Air() report.Air
	Close() error
}

// A Text is one message.
type Text struct {
	From, To int
	Body     []byte

	offered       time.Duration
	read, settled time.Duration // zero until then; guarded by the Log
}

// A Log is what the clients have seen. It is safe for concurrent use.
type Log struct {
	mu       sync.Mutex
	texts    []*Text
	reads    int
	refusals int
	wrong    int // reads of something that was not sent to that node, or that came twice; and texts that failed
}

func (l *Log) newText(at time.Duration, ends [2]int, size int) *Text {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := &Text{From: ends[0], To: ends[1], Body: make([]byte, size), offered: at}
	var seed [32]byte
	binary.BigEndian.PutUint32(seed[:], uint32(len(l.texts)))
	_, _ = rand.NewChaCha8(seed).Read(t.Body) // it cannot fail, and what it gives cannot be packed
	copy(t.Body, seed[:LeastText])
	l.texts = append(l.texts, t)
	return t
}

// Read notes a message in a node's inbox.
func (l *Log) Read(at time.Duration, node int, body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(body) >= LeastText && binary.BigEndian.Uint32(body) < uint32(len(l.texts)) {
		if t := l.texts[binary.BigEndian.Uint32(body)]; t.To == node && t.read == 0 && bytes.Equal(body, t.Body) {
			t.read, l.reads = at, l.reads+1
			return
		}
	}
	l.wrong++
}

// Settled notes that a text's sender knows its end. No play lasts as long as a deadline, so each must be delivered.
func (l *Log) Settled(at time.Duration, t *Text, delivered bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.settled = at; !delivered {
		l.wrong++
	}
}

// Refused counts an offer that a node did not take.
func (l *Log) Refused() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusals++
}

func (l *Log) times(t *Text) (read, settled time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return t.read, t.settled
}

func (l *Log) counts() (reads, refusals, wrong int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reads, l.refusals, l.wrong
}

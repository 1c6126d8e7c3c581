package daemon

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// A log may take logBurst lines at once, and then one every logPace, so that a flapping link cannot wear out a flash card.
const (
	logBurst = 100
	logPace  = 10 * time.Second
)

// A logWriter never blocks its user, who may hold the core. It counts the lines that it leaves out.
type logWriter struct {
	lines   chan string
	drained chan struct{}

	mu      sync.Mutex
	paidTo  time.Time // the time by which the lines so far would have been written at logPace
	skipped int
}

func newLogWriter(out io.Writer) *logWriter {
	w := &logWriter{lines: make(chan string, logBurst), drained: make(chan struct{})}
	go func() {
		defer close(w.drained)
		for line := range w.lines {
			if line == "" {
				return
			}
			io.WriteString(out, line)
		}
	}()
	return w
}

func (w *logWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if w.paidTo.Before(now) {
		w.paidTo = now
	}
	if w.paidTo.Sub(now) > (logBurst-1)*logPace || len(w.lines) >= cap(w.lines)-1 { // Close needs the last place
		w.skipped++
		return len(line), nil
	}
	text := string(line)
	if w.skipped > 0 {
		text = fmt.Sprintf("(%d lines left out)\n%s", w.skipped, text)
	}
	w.lines <- text
	w.paidTo, w.skipped = w.paidTo.Add(logPace), 0
	return len(line), nil
}

// Close gives the lines that are waiting a moment to be written.
func (w *logWriter) Close() {
	w.mu.Lock()
	w.lines <- ""
	w.mu.Unlock()
	select {
	case <-w.drained:
	case <-time.After(time.Second):
	}
}

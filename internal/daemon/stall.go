package daemon

import (
	"errors"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mailbox"
)

// Waits for the disk are counted in ticks, so that a process that was paused does not blame its disk.
const (
	// A read holds up the whole core, so after this many seconds the node starts again, and relays without its store.
	readTicks = 5
	// A write holds up only the calls that wait for it. They are let go after this many of warningPoll.
	writeTicks = 5
)

// readsInAnEvent is far more than a page takes from a sound disk.
const readsInAnEvent = 500 * time.Millisecond

var (
	errReadHangs  = errors.New("the disk has not answered a read")
	errWriteHangs = &mail.Closed{Cause: "its disk has not finished a write for 20 s"}
)

// fromDisk returns what read gives. If that hangs the boot ends, and the core is given nil.
func (h host) fromDisk(read func() []byte) []byte {
	d := h.d
	switch {
	case d.halted.Load(): // which also cuts a slow start short
		return nil
	case !*h.live:
		return read()
	}
	result, second := make(chan []byte, 1), time.NewTicker(time.Second)
	defer second.Stop()
	defer func(began time.Time) { d.readFor += time.Since(began) }(time.Now())
	d.reading.Go(func() { result <- read() })
	for range readTicks {
		select {
		case b := <-result:
			return b
		case <-second.C:
		}
	}
	d.broken(errReadHangs)
	return nil
}

var _ mailbox.ReadTimer = host{}

func (h host) Overdue() bool { return h.d.readFor > readsInAnEvent }

func (h host) Read(log string, index uint64) []byte {
	if record := h.Recent(log, index); record != nil && !h.d.halted.Load() { // as for most letters, which need then wait for no other goroutine
		return record
	}
	return h.fromDisk(func() []byte { return h.Store.Read(log, index) })
}

type hostCache struct {
	disk.Cache
	h host
}

func (c hostCache) Load(name string) []byte {
	return c.h.fromDisk(func() []byte { return c.Cache.Load(name) })
}

// Commit writes nothing that the core has made of a read that was cut short.
func (h host) Commit(log string, w disk.Write) {
	if h.d.halted.Load() {
		return
	}
	if log == disk.Own {
		h.d.write.inFlight = true
	}
	h.Store.Commit(log, w)
}

// A writeWatch watches the write to the node's own log. It needs the daemon's mutex.
type writeWatch struct {
	inFlight bool
	ticks    int
	hung     growth
	ended    growth
}

func (w *writeWatch) tick() {
	if w.inFlight {
		w.ticks++
	}
	if w.hangs() {
		w.hung.grew()
	}
}

func (w *writeWatch) hangs() bool { return w.ticks >= writeTicks }

func (w *writeWatch) finished() {
	w.inFlight, w.ticks = false, 0
	w.ended.grew()
}

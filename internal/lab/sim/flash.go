package sim

import (
	"time"

	"harborline.example/voltmesh/internal/disk"
)

// These are the real store's on a large disk.
const (
	storeBlock, storeStep, storeSegment = 4 << 10, 16 << 10, 256 << 10
	storeFraming                        = 32 // of a record
	sharedFraming                       = 64 // more, for a write in the shared file
	// storePause is the least for which it waits for the writes that follow those which have just ended.
	storePause = time.Millisecond
)

// A flash makes the syncs that the real store would, one at a time. It lasts for one boot.
type flash struct {
	rounds  disk.Rounds[*syncing]
	writing int
	tails   map[string]*tail
	shared  int // the bytes in the shared file
}

// A tail is the last segment of a log.
type tail struct {
	size, length int
	behind       bool // the shared file has records that it lacks
}

// A syncing is a write in flight.
type syncing struct {
	disk.Write
	log   string
	began time.Duration
}

func (w *syncing) bytes() (n int) {
	for _, record := range w.Append {
		n += len(record) + storeFraming
	}
	return n
}

// grow takes an append, and reports whether its segment had room without growing.
func (t *tail) grow(bytes int) (fitted bool) {
	if t.size += bytes; t.size <= t.length {
		return true
	}
	step := storeStep
	if bytes > storeBlock {
		step = storeBlock
	}
	t.length = (t.size + step - 1) / step * step
	return false
}

func (s *station) beginSyncs(log string, write disk.Write) {
	if s.drive.flash == nil {
		s.drive.flash = &flash{tails: map[string]*tail{}}
	}
	f, w := s.drive.flash, &syncing{write, log, s.shard.now}
	if f.writing++; f.tails[log] == nil || w.Erase {
		f.tails[log] = new(tail)
	}
	switch t, bytes := f.tails[log], w.bytes(); {
	case bytes == 0:
		s.sync(w.Syncs(), func() { s.synced(w) })
	case t.grow(bytes) && bytes <= disk.MaxShared && f.writing > 1 && log != disk.Own:
		t.behind = true
		f.rounds.Join(disk.Records, w)
		s.nextRound()
	default:
		t.behind = false
		s.sync(1, func() { s.recordsSynced(w) })
	}
}

// sync has the disk make so many syncs after those that it has been given.
func (s *station) sync(count int, then func()) {
	d := &s.drive
	d.free = max(s.shard.now+leastSleep, d.free) + time.Duration(count)*s.net.options.Disks.Sync
	if d.stalls != nil {
		d.free = d.stalls.after(d.free)
	}
	s.work.syncs += uint64(count)
	s.onDrive(d.free, then)
}

// onDrive runs a function at that time, unless the node is killed first.
func (s *station) onDrive(at time.Duration, run func()) {
	f := s.drive.flash
	s.schedule(at, &event{kind: diskMoves, act: func() {
		if s.drive.flash == f {
			run()
			s.nextRound()
		}
	}})
}

func (s *station) nextRound() {
	f := s.drive.flash
	step, writes := f.rounds.Begin()
	if writes == nil {
		return
	}
	count, next := 1, s.synced
	if step == disk.Records {
		if next = s.recordsSynced; f.shared == 0 {
			count++ // the file's name
		}
		for _, w := range writes {
			f.shared += w.bytes() + sharedFraming
		}
	}
	s.sync(count, func() {
		for _, w := range writes {
			next(w)
		}
		if step == disk.Records {
			f.rounds.End()
		} else {
			s.onDrive(s.shard.now+storePause, f.rounds.End)
		}
	})
	if f.shared >= storeSegment {
		f.shared = 0
		for _, t := range f.tails {
			if t.behind {
				t.behind = false
				s.sync(1, func() {})
			}
		}
	}
}

func (s *station) recordsSynced(w *syncing) {
	if w.Hint {
		s.synced(w)
		return
	}
	if w.log == disk.Own {
		s.report(w, true)
	}
	s.drive.flash.rounds.Join(disk.Heads, w)
}

func (s *station) synced(w *syncing) {
	s.drive.flash.writing--
	s.report(w, false)
}

// report tells the node of a write's first sync, or of its end.
func (s *station) report(w *syncing, first bool) {
	at := s.shard.now + s.diskDelay
	if first {
		at -= s.diskDelay / 2
	}
	s.tapSync(w.began, at)
	s.schedule(at, &event{kind: syncEnds, boot: s.boots, log: w.log, first: first})
}

package conversation

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"harborline.example/voltmesh/internal/mail"
)

const (
	// maxShare bounds one book's unread messages, and its notes of received ones.
	maxShare = 8 << 20
	// maxHistory bounds one book's history, all of which a page loads.
	maxHistory = 64 << 20
	// lineBytes is about the least that a message takes in the file.
	lineBytes = 256
)

// A usage is what books take.
type usage struct {
	history, unread  int64 // bytes of their files
	lines            int64 // of the history, each of which takes memory
	notes, noteBytes int64
}

// A budget is what all books may take together.
type budget struct {
	usage
	disk, memory int64
}

func budgetFor(disk, memory int64) budget {
	if disk <= 0 { // no history is dropped because the size could not be read
		disk = math.MaxInt64
	}
	lines := min(memory/128, 1<<30)
	return budget{usage{
		history: disk / 8, unread: min(disk/8, lines*lineBytes), lines: lines,
		notes: min(memory>>10, 1<<15), noteBytes: min(disk/64, 64<<20),
	}, disk, memory}
}

// shareOf leaves room for mail on a small disk, also while the file is written afresh.
func shareOf(disk int64) int64 { return min(maxShare, disk/8) }

// account needs the mutex.
func (s *Shelf) account(slot *slot, now usage) {
	t, old := s.total, slot.usage
	slot.usage, s.total = now, usage{
		t.history + now.history - old.history, t.unread + now.unread - old.unread, t.lines + now.lines - old.lines,
		t.notes + now.notes - old.notes, t.noteBytes + now.noteBytes - old.noteBytes,
	}
	if s.total.history > s.budget.history || s.total.lines > s.budget.lines {
		select {
		case s.spent <- struct{}{}:
		default:
		}
	}
}

// report tells the shelf of the book, whenever that is unlocked.
func (b *Book) report() {
	now := b.budgeted()
	if now.unread = b.unreadBytes; b.kept {
		now.notes, now.noteBytes = b.noted.notes, b.noted.noteBytes
	}
	hold := b.hold()
	b.shelf.mu.Lock()
	defer b.shelf.mu.Unlock()
	b.slot.hold, b.slot.covered = hold, b.covered()
	b.shelf.account(b.slot, now)
}

// history is the size of the lines that may be dropped.
func (b *Book) history() int64 {
	const keyBytes = 20
	size := b.size - b.unreadBytes - keyBytes*min(b.listed, 2*int64(len(b.unread)))
	for _, waiting := range b.waiting {
		size -= waiting
	}
	return size
}

func (b *Book) lines() int64 {
	return int64(max(0, len(b.own)+len(b.got)-len(b.unread)-len(b.waiting)))
}

// full reports whether unread messages stop the copying. People who do not read leave each of the others a little room.
func (b *Book) full() bool {
	s := b.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	if !b.personal || b.unreadBytes >= b.most {
		return b.unreadBytes >= b.most
	}
	return s.total.unread-s.slotOf(mail.OwnTray).unread >= s.budget.unread && b.unreadBytes > s.budget.unread/mail.MaxPeople
}

// crowded reports whether the book is full only for others' unread mail. Nothing tells it when they read that.
func (b *Book) crowded() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.unreadBytes < b.most && b.full()
}

// roomForNotes is what the other books leave, and at least an equal share, to which those then give way.
func (b *Book) roomForNotes() usage {
	s := b.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	room := func(all, taken, own int64) int64 { return max(all/int64(max(1, len(s.slots))), all-taken+own) }
	return usage{notes: room(s.budget.notes, s.total.notes, b.slot.notes), noteBytes: room(s.budget.noteBytes, s.total.noteBytes, b.slot.noteBytes)}
}

// dropsSoon reports whether the history is near its own limit, or is near to being the largest when the budget is spent.
func (b *Book) dropsSoon() bool {
	const near = 0.8
	history, own := b.history(), b.budgeted()
	s := b.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	var most usage
	for _, slot := range s.slots {
		most.history, most.lines = max(most.history, slot.history), max(most.lines, slot.lines)
	}
	nears := func(size, limit int64) bool { return float64(size) > near*float64(limit) }
	return nears(history, maxHistory) ||
		nears(s.total.history, s.budget.history) && nears(own.history, most.history) ||
		nears(s.total.lines, s.budget.lines) && nears(own.lines, most.lines)
}

// Keep holds the history within the budget until the shelf's context ends. The book that takes most gives way.
func (s *Shelf) Keep(bookOf func(mail.Tray) (*Book, error)) {
	for s.ctx.Err() == nil {
		awaitEither(s.ctx, s.spent, nil)
		for s.ctx.Err() == nil && !s.trim(bookOf) {
			pause, end := context.WithTimeout(s.ctx, roomPause)
			<-pause.Done()
			end()
		}
	}
}

// trim reports whether it has met the budget. No smaller book pays for one that cannot be cut.
func (s *Shelf) trim(bookOf func(mail.Tray) (*Book, error)) bool {
	for {
		tray, byLines, spent := s.largest()
		if !spent {
			return true
		}
		b, err := bookOf(tray)
		if errors.Is(err, mail.ErrNoSuchPerson) { // her book cannot grow, and counts again if she comes back
			s.mu.Lock()
			s.account(s.slotOf(tray), usage{})
			s.mu.Unlock()
			continue
		} else if err != nil {
			return false
		}
		b.mu.Lock()
		before := b.history()
		still, _, spent := s.largest() // it may have been opened only now, and have less history than its size suggested
		if spent && still == tray && b.ready() == nil {
			b.trouble = b.rewrite(b.olderHalf(byLines), noLine)
		}
		stuck := spent && still == tray && b.history() >= before
		if b.mu.Unlock(); stuck {
			return false
		}
	}
}

func (s *Shelf) largest() (_ mail.Tray, byLines, spent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if byLines = s.total.history <= s.budget.history; byLines && s.total.lines <= s.budget.lines {
		return 0, false, false
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(s.slots)), func(t, u mail.Tray) int {
		if byLines {
			return cmp.Compare(s.slots[t].lines, s.slots[u].lines)
		}
		return cmp.Compare(s.slots[t].history, s.slots[u].history)
	}), byLines, true
}

// An excess is how many bytes of the oldest history are to go.
type excess struct{ text, pictures int64 }

// olderHalf is of the pictures if those take more room, so that they push out no text.
// It is nothing if a rewrite alone makes room.
func (b *Book) olderHalf(byLines bool) excess {
	if !byLines && b.chaff > b.history()/16 {
		return excess{}
	}
	pictures := b.album()
	text := b.history() - pictures
	if byLines && int64(len(b.pictures)) > b.lines()/2 || !byLines && pictures > text {
		return excess{pictures: pictures / 2}
	}
	return excess{text: text / 2}
}

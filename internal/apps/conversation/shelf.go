package conversation

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/mail"
)

// peopleDir has a folder for each person's book, which is named after her tray.
const peopleDir = "people"

// A Shelf has all the books of a node: its own, and its people's. They share one budget. It is safe for concurrent use.
type Shelf struct {
	ctx    context.Context // the books follow their mailboxes until it ends
	dir    string
	place  folder.Place
	budget budget
	spent  chan struct{} // wakes Keep

	mu       sync.Mutex // guards the rest; no other lock is taken under it, and no file is touched
	slots    map[mail.Tray]*slot
	unlisted bool // a book may be on the disk and have no slot
	erased   map[mail.Tray]bool
	total    usage
}

// A slot is what the shelf knows of a book without waiting for it.
type slot struct {
	book    *Book // nil until its first use
	close   context.CancelFunc
	covered bool
	usage
	hold
}

func newShelf(ctx context.Context, dir string, place folder.Place, b budget) *Shelf {
	return &Shelf{ctx: ctx, dir: dir, place: place, budget: b, spent: make(chan struct{}, 1), slots: map[mail.Tray]*slot{}, erased: map[mail.Tray]bool{}}
}

// OpenShelf returns the shelf of a node's folder, and the node's own book, which its caller must Follow.
// The node has so many bytes of memory for mail.
func OpenShelf(ctx context.Context, dir string, memory int64, own Mailbox) (*Shelf, *Book) {
	s := newShelf(ctx, dir, folder.DataPlace(dir), budgetFor(store.DiskSize(filepath.Join(dir, folder.DataDir)), memory))
	return s, s.open(own)
}

func (s *Shelf) open(own Mailbox) *Book {
	s.list(filepath.Join(s.dir, peopleDir))
	s.list(filepath.Join(s.dir, folder.DataDir, peopleDir))
	b := s.newBook(mail.OwnTray, own)
	b.find(s.folders(mail.OwnTray))
	return b
}

// list gives a slot to each book in a folder. A book counts in the budget only once it is open, since the size of its
// file does not tell history from unread mail, and nothing may be dropped on a guess.
func (s *Shelf) list(dir string) {
	entries, err := os.ReadDir(dir)
	s.unlisted = s.unlisted || err != nil && !errors.Is(err, fs.ErrNotExist)
	for _, entry := range entries {
		if tray, err := strconv.ParseUint(entry.Name(), 16, 64); err == nil && mail.Tray(tray) > mail.PorterTray {
			s.slotOf(mail.Tray(tray))
		}
	}
}

// OpenAll opens the books that are on the disk one after another, so that those which nobody uses count too.
func (s *Shelf) OpenAll(bookOf func(mail.Tray) (*Book, error)) {
	s.mu.Lock()
	trays := slices.DeleteFunc(slices.Collect(maps.Keys(s.slots)), func(tray mail.Tray) bool { return s.slots[tray].book != nil })
	s.mu.Unlock()
	for len(trays) > 0 {
		if _, err := bookOf(trays[0]); err == nil || errors.Is(err, mail.ErrNoSuchPerson) {
			trays = trays[1:]
			continue
		}
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(retryPause):
		}
	}
}

func (s *Shelf) slotOf(tray mail.Tray) *slot {
	if s.slots[tray] == nil {
		s.slots[tray] = &slot{hold: hold{holds: true}}
	}
	return s.slots[tray]
}

// folders returns where a book's file belongs, and its stand-in.
func (s *Shelf) folders(tray mail.Tray) (data, beside string) {
	var hers string
	if tray.Personal() {
		hers = filepath.Join(peopleDir, fmt.Sprintf("%x", tray))
	}
	return filepath.Join(s.dir, folder.DataDir, hers), filepath.Join(s.dir, hers)
}

// Book returns a person's. At its first use it waits for the file to be read, but not for long.
func (s *Shelf) Book(tray mail.Tray, hers Mailbox) (*Book, error) {
	s.mu.Lock()
	if s.erased[tray] {
		s.mu.Unlock()
		return nil, mail.ErrNoSuchPerson
	}
	b := s.take(tray, hers).book
	s.mu.Unlock()
	select {
	case <-b.found:
	case <-time.After(retryPause):
	}
	return b, nil
}

// take opens a book in the background, unless it is open.
func (s *Shelf) take(tray mail.Tray, hers Mailbox) *slot {
	slot := s.slotOf(tray)
	if slot.book == nil {
		b := s.newBook(tray, hers)
		ctx, cancel := context.WithCancel(s.ctx)
		slot.close = cancel
		go func() {
			b.find(s.folders(tray))
			b.Follow(ctx)
		}()
	}
	return slot
}

// Erase deletes the book of a person who has been removed.
func (s *Shelf) Erase(tray mail.Tray) error {
	s.mu.Lock()
	slot, unlisted := s.slots[tray], s.unlisted
	s.erased[tray] = true
	s.mu.Unlock()
	if slot == nil && !unlisted {
		return nil
	}
	if slot != nil && slot.book != nil {
		slot.close()
		slot.book.abandon()
	}
	data, beside := s.folders(tray)
	if err := errors.Join(removeFolder(data), removeFolder(beside)); err != nil {
		return fmt.Errorf("the person is removed, but her conversations are not erased yet: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.slots, tray); slot != nil {
		s.account(slot, usage{})
	}
	return nil
}

func removeFolder(dir string) error {
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(os.RemoveAll(dir), folder.SyncDir(filepath.Dir(dir)))
}

// abandon sees that no call that is under way touches the file again.
func (b *Book) abandon() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reset(false)
	b.abandoned = true
}

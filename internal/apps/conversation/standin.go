package conversation

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/mail"
)

// A node whose data disk is not mounted must not keep conversations where that disk will hide them. So it uses a stand-in,
// which is a file beside data/, and enters that in the disk's own file later. While the disk is there, the stand-in is
// empty, and only says that conversations are kept.

// find reads a new book from its folder in data/, or from that of its stand-in, if it has one. It then unlocks the book.
func (b *Book) find(data, beside string) {
	defer close(b.found)
	defer b.mu.Unlock()
	b.freesLater.Store(b.personal && (fileIn(data).hasLeave() || fileIn(beside).hasLeave()))
	b.marks.Store(1)
	if b.shelf.place == folder.DiskAway && leavesData(data, beside) {
		data, b.standIn.inUse = beside, true
	} else if beside != "" {
		b.standIn = standIn{file: fileIn(beside), wanted: b.shelf.place == folder.OwnDisk, due: fileIn(beside).size() > 0, mayOwe: true}
	}
	b.file, b.erasedFile = fileIn(data), filepath.Join(data, erasedFileName)
	if b.mend(); !b.standIn.due && !b.standIn.mayOwe && b.kept {
		b.resetStandIn()
	}
}

// leavesData reports whether data/ has no file to go on with. One that lies where the disk was mounted would be hidden
// again, so it becomes the stand-in.
func leavesData(data, beside string) bool {
	if fileIn(data).size() != absent && fileIn(beside).size() == 0 && os.Rename(string(fileIn(data)), string(fileIn(beside))) == nil {
		os.Rename(filepath.Join(data, erasedFileName), filepath.Join(beside, erasedFileName)) // most books have none
		folder.SyncDir(data)                                                                  // the book syncs its own folder
	}
	return fileIn(data).size() == absent
}

type standIn struct {
	file   file // none for a book that is itself one
	inUse  bool // the book is itself one
	mayOwe bool // see eraseOwed
	wanted bool
	due    bool // it has lines for the book
}

// resetStandIn is only a help for a later start, so a folder that cannot be written stops nothing.
func (b *Book) resetStandIn() {
	s := &b.standIn
	if s.due = false; s.file == "" {
		return
	}
	os.Remove(filepath.Join(filepath.Dir(string(s.file)), erasedFileName))
	if info, err := os.Stat(string(s.file)); b.kept && s.wanted && (err != nil || info.Size() > 0) {
		s.file.create()
	} else if err == nil && !(b.kept && s.wanted) {
		s.file.remove()
	}
}

// complete comes before anything is shown, refused or erased. It fails while the stand-in has lines that cannot be entered yet.
func (b *Book) complete() error {
	if !b.standIn.due || b.ready() != nil {
		return nil
	}
	if _, err := b.noteKeys(); err != nil {
		return err
	}
	return diskError(b.absorb())
}

// completeIfRoom is for reading, which makes room. The page then shows the trouble.
func (b *Book) completeIfRoom() error {
	if err := b.complete(); !errors.Is(err, mail.ErrDiskFull) {
		return err
	}
	return nil
}

// absorb enters what only the stand-in has, and what was read there.
func (b *Book) absorb() error {
	var lines []line
	read, erased := map[messageKey]bool{}, b.erasures.filter()
	theirs := contents{spans: map[uint64]span{}, received: map[messageKey]bool{}}
	err := b.standIn.file.scan(0, func(l line) bool {
		theirs.noteInherited(l.Inherited)
		if theirs.noteSpans(l); l.Kind == client.EntryReceived {
			theirs.received[keyOf(l.With, l.ID)] = true
		}
		shown := l.ShownIDs
		if l.Shown {
			shown = []string{l.ID}
		}
		for _, id := range shown {
			read[keyOf(l.With, id)] = true
		}
		if !erased(l) {
			if key, own := l.noteKey(); own && b.hasLine(key) {
				l.Body = nil // it would only take memory
			}
			lines = append(lines, line{place: l.place, Entry: l.Entry})
		}
		return true
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.trouble = fmt.Errorf("the conversations cannot be read: %w", err)
		return b.trouble
	}
	if len(lines) == 0 { // it could only not be looked at
		b.resetStandIn()
		return nil
	}
	if !theirs.namesInherited {
		missed := b.missed(b.standIn.file, &theirs, &b.contents)
		lines = slices.DeleteFunc(lines, func(l line) bool { return read[keyOf(l.With, l.ID)] && missed(l) })
		if err := b.eraseMissed(&theirs); err != nil {
			return err
		}
	}
	var news []line
	for _, l := range lines {
		key, own := l.noteKey()
		received := keyOf(l.With, l.ID)
		switch l.Shown = l.Kind == client.EntryReceived && read[received]; {
		case l.Kind == client.EntryReceived && b.isNew(received), l.Kind != client.EntryReceived && own && !b.isOwn[key]:
			news = append(news, l)
		case l.Shown && b.isUnread(l):
			news = append(news, readMark(l.With, l.ID))
		}
	}
	if err := b.begin(); err != nil {
		return err
	}
	if err := b.write(news...); err != nil {
		return err
	}
	b.resetStandIn()
	return nil
}

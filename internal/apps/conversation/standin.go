package conversation

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

// A node whose data disk is not mounted must not keep conversations where that disk will hide them. So it uses a stand-in,
// which is a file beside data/, and enters that in the disk's own file later. While the disk is there, the stand-in is
// empty, and only says that conversations are kept.

// OpenNode returns the book of a node's folder.
func OpenNode(dir string, mailbox Mailbox) *Book {
	return openPlace(dir, folder.DataPlace(dir), mailbox)
}

func openPlace(dir string, place folder.Place, mailbox Mailbox) *Book {
	data := filepath.Join(dir, folder.DataDir)
	if _, err := os.Stat(filepath.Join(data, fileName)); place == folder.DiskAway && errors.Is(err, fs.ErrNotExist) {
		return Open(dir, mailbox)
	}
	b := Open(data, mailbox)
	b.standIn = standIn{file: file(filepath.Join(dir, fileName)), wanted: place == folder.OwnDisk}
	info, err := os.Stat(string(b.standIn.file))
	if b.standIn.due = err == nil && info.Size() > 0; !b.standIn.due && b.kept {
		b.resetStandIn()
	}
	return b
}

type standIn struct {
	file   file // none for a book that is itself one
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

// absorb enters what only the stand-in has, and what was read there.
func (b *Book) absorb() error {
	var lines []line
	read, erased := map[messageKey]bool{}, b.erasures.filter()
	err := b.standIn.file.scan(0, func(l line) bool {
		shown := l.ShownIDs
		if l.Shown {
			shown = []string{l.ID}
		}
		for _, id := range shown {
			read[keyOf(l.With, id)] = true
		}
		if !erased(l) {
			lines = append(lines, line{place: l.place, Entry: l.Entry})
		}
		return true
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.trouble = fmt.Errorf("the conversations cannot be read: %w", err)
		return b.trouble
	}
	var news []line
	for _, l := range lines {
		key, own := l.noteKey()
		received := keyOf(l.With, l.ID)
		switch l.Shown = l.Kind == client.EntryReceived && read[received]; {
		case l.Kind == client.EntryReceived && b.isNew(received), own && !b.isOwn[key]:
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

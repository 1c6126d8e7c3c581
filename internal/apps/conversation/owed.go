package conversation

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

// An erasure in the stand-in cannot name the lines that only the absent disk has. So it leaves word beside the stand-in,
// and the disk's file is not shown or written until it has followed.

// owedFileName lists the hashes of the names whose conversations were erased.
const owedFileName = "conversations.owed"

func (f file) owed() string { return filepath.Join(filepath.Dir(string(f)), owedFileName) }

func owedAs(with string) string { return fmt.Sprint(strandOf(0, with).with) }

func (f file) readOwed() ([]string, error) {
	text, err := folder.ReadText(f.owed())
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return strings.Fields(text), err
}

// oweErasure does nothing unless the book is a stand-in.
func (b *Book) oweErasure(with string) error {
	if !b.standIn.inUse {
		return nil
	}
	owed, err := b.file.readOwed()
	if err != nil || slices.Contains(owed, owedAs(with)) {
		return err
	}
	return errors.Join(folder.MakeDir(filepath.Dir(b.file.owed())), folder.Save(b.file.owed(), strings.Join(append(owed, owedAs(with)), "\n")))
}

// eraseOwed spares unread messages, which whoever erased has not seen, and those that the stand-in has kept.
func (b *Book) eraseOwed() error {
	if !b.standIn.mayOwe || b.unreadable != nil {
		return nil
	}
	owed, err := b.standIn.file.readOwed()
	if len(owed) > 0 && b.kept {
		spared := map[messageKey]bool{}
		err = b.standIn.file.scan(0, func(l line) bool {
			if key, _ := l.erasedAs(); l.Kind == client.EntryReceived {
				spared[key] = true
			}
			return true
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		all, sent := slices.Contains(owed, owedAs("")), map[string]bool{}
		err = b.rewrite(excess{}, func(l line) bool {
			key, _ := l.erasedAs()
			erased := !spared[key] && (all || slices.Contains(owed, owedAs(l.With)))
			if erased && l.Kind == client.EntrySent {
				sent[l.ID] = true
			}
			return erased || l.With == "" && sent[l.ID]
		})
		if err == nil && all && len(b.unread) == 0 && b.standIn.file.size() == absent { // they were stopped as well
			err = b.erase()
		}
	}
	if len(owed) > 0 && err == nil {
		err = file(b.standIn.file.owed()).remove()
	}
	b.standIn.mayOwe = err != nil
	return err
}

// Releases up to 9ca07a8 left no such word. There, the sign of an erasure in the other file is that it names a line
// which this one still has, or reaches past all that this one has had of a run. Until a node's first catch-up, the
// numbers of all its runs are in order, so it can reach past all of them too.

// missed returns a test of whether such an erasure would have taken a line of f, if the other file had had it as read.
func (b *Book) missed(f file, own, other *contents) func(line) bool {
	e, later := &b.erasures, map[messageKey]bool{}
	if b.mailbox.InFirstTerm() {
		later = e.extents.pastAll(own.spans)
	}
	earlier, overtaken := map[string][]messageKey{}, map[messageKey]bool{}
	f.scan(0, func(l line) bool {
		if e.has(l) {
			for _, key := range earlier[l.With] {
				overtaken[key] = true
			}
			delete(earlier, l.With)
		} else if l.Kind == client.EntryReceived {
			earlier[l.With] = append(earlier[l.With], keyOf(l.With, l.ID))
		}
		return true
	})
	return func(l line) bool {
		key := keyOf(l.With, l.ID)
		if l.Kind != client.EntryReceived || other.received[key] {
			return false
		}
		return overtaken[key] || l.Run != 0 && !l.Apart && (later[everyone] || later[strandOf(0, l.With).with] ||
			slices.ContainsFunc(slices.Concat(e.extents[strandOf(l.Run, l.With)], e.extents[strandOf(l.Run, "")]), func(s span) bool { return s.To > own.spans[l.Run].To }))
	}
}

// pastAll returns those with whom some extent has a higher number than any of the spans.
func (all extents) pastAll(spans map[uint64]span) map[messageKey]bool {
	last, with := uint64(0), map[messageKey]bool{}
	for _, s := range spans {
		last = max(last, s.To)
	}
	for strand, list := range all {
		with[strand.with] = with[strand.with] || list[len(list)-1].To > last
	}
	return with
}

func (b *Book) eraseMissed(other *contents) error {
	ifRead := b.missed(b.file, &b.contents, other)
	missed := func(l line) bool { return !b.isUnread(l) && ifRead(l) }
	found := false
	if b.file.scan(0, func(l line) bool { found = missed(l); return !found }); !found {
		return nil
	}
	b.trouble = b.rewrite(excess{}, missed)
	return b.trouble
}

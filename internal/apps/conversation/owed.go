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
// which this one still has, or reaches past all that this one has had of a run. Where the log can put the
// runs in order, it can reach past all of them too.

// missed returns a test of whether such an erasure would have taken a line of f, if the other file had had it as read.
func (b *Book) missed(f file, own, other *contents) func(line) bool {
	e, runs := &b.erasures, map[uint64]bool{}
	earlier, overtaken := map[string][]messageKey{}, map[messageKey]bool{}
	f.scan(0, func(l line) bool {
		if e.has(l) {
			for _, key := range earlier[l.With] {
				overtaken[key] = true
			}
			delete(earlier, l.With)
		} else if l.Kind == client.EntryReceived {
			earlier[l.With] = append(earlier[l.With], keyOf(l.With, l.ID))
			runs[l.Run] = true
		}
		return true
	})
	later := b.erasedPastAll(own.spans, runs)
	return func(l line) bool {
		key := keyOf(l.With, l.ID)
		if l.Kind != client.EntryReceived || other.received[key] {
			return false
		}
		return overtaken[key] || l.Run != 0 && !l.Apart && (later[everyone] || later[strandOf(0, l.With).with] ||
			slices.ContainsFunc(slices.Concat(e.extents[strandOf(l.Run, l.With)], e.extents[strandOf(l.Run, "")]), func(s span) bool { return s.To > own.spans[l.Run].To }))
	}
}

// erasedPastAll returns those with whom some erasure names a later message than any of the spans has. It takes the
// runs of the file's received lines, since those of sent ones have no known term.
func (b *Book) erasedPastAll(spans map[uint64]span, received map[uint64]bool) map[messageKey]bool {
	last, with := []uint64{0, 0}, map[messageKey]bool{}
	for run, s := range spans {
		term, known := b.mailbox.TermOfRun(run)
		if !known && received[run] {
			return nil
		}
		if end := []uint64{term, s.To}; known && slices.Compare(end, last) > 0 {
			last = end
		}
	}
	for strand, list := range b.erasures.extents {
		if term, known := b.mailbox.TermOfRun(strand.run); known && strand.run != ofTerms && slices.Compare([]uint64{term, list[len(list)-1].To}, last) > 0 {
			with[strand.with] = true
		}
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

package readers

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

type reader struct {
	name   identity.Name
	cursor string // what it has acknowledged
}

// keyOf depends only on the name, so readers that were added on two branches of a log are all there once those are joined.
func (r Readers) keyOf(name identity.Name) mail.NoteKey {
	return mail.ReaderNotes.Of(r.prefix + string(name))
}

func (r Readers) note(of reader) mail.Note {
	return mail.Note{Key: r.keyOf(of.name), Data: []byte(r.prefix + string(of.name) + " " + of.cursor)}
}

// Keys returns those of the readers' notes.
func (r Readers) Keys(now time.Duration) (keys []mail.NoteKey) {
	all, _ := r.load(now)
	for _, one := range all {
		keys = append(keys, r.keyOf(one.name))
	}
	return keys
}

type list []reader

func (r Readers) load(now time.Duration) (all list, _ error) {
	notes, err := r.box.PinnedNotes(now, r.box.PinnedKeys(mail.ReaderNotes)...)
	for _, n := range notes {
		name, cursor, _ := strings.Cut(string(n.Data), " ")
		name, ours := strings.CutPrefix(name, r.prefix)
		if !ours || strings.Contains(name, "/") {
			continue
		}
		if same := all.find(identity.Name(name)); same == nil {
			all = append(all, reader{identity.Name(name), cursor})
		} else if same.cursor, err = r.tray.Join(now, same.cursor, cursor); err != nil { // it has moved on two branches
			return nil, err
		}
	}
	return all, err
}

func (l list) find(name identity.Name) *reader {
	if i := slices.IndexFunc(l, func(r reader) bool { return r.name == name }); i >= 0 {
		return &l[i]
	}
	return nil
}

// add always has room for the node's own Default.
func (r Readers) add(l *list, name identity.Name) (*reader, error) {
	named := len(*l)
	if l.find(Default) != nil {
		named--
	}
	switch {
	case name != Default && named >= r.most:
		return nil, fmt.Errorf("%w: there are %d, which is the most, so remove one", ErrNoRoom, r.most)
	case r.prefix+string(name) == string(Default):
	case slices.Contains(append(r.box.PinnedKeys(mail.ReaderNotes), mail.ReaderNotes.Of(string(Default))), r.keyOf(name)):
		return nil, fmt.Errorf("%w: its name has the hash of another's, so choose a different one", ErrNoRoom)
	}
	*l = append(*l, reader{name: name})
	return l.find(name), nil
}

func (l list) cursors() (all []string) {
	for _, r := range l {
		all = append(all, r.cursor)
	}
	return all
}

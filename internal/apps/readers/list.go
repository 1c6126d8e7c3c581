package readers

import (
	"crypto/sha256"
	"encoding/binary"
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
func keyOf(name identity.Name) mail.NoteKey {
	sum := sha256.Sum256([]byte(name))
	return mail.ReaderNotes | mail.NoteKey(binary.BigEndian.Uint32(sum[:]))
}

func (r reader) note() mail.Note {
	return mail.Note{Key: keyOf(r.name), Data: []byte(string(r.name) + " " + r.cursor)}
}

type list []reader

func (r Readers) load(now time.Duration) (all list, _ error) {
	notes, err := r.box.ReaderNotes(now)
	for _, n := range notes {
		name, cursor, _ := strings.Cut(string(n.Data), " ")
		if same := all.find(identity.Name(name)); same == nil {
			all = append(all, reader{identity.Name(name), cursor})
		} else if same.cursor, err = r.box.Join(now, same.cursor, cursor); err != nil { // it has moved on two branches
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

// add always has room for Default.
func (l *list) add(name identity.Name) (*reader, error) {
	taken := []mail.NoteKey{keyOf(Default)}
	for _, r := range *l {
		if r.name != Default {
			taken = append(taken, keyOf(r.name))
		}
	}
	switch {
	case name == Default:
	case len(taken) > Most:
		return nil, fmt.Errorf("%w: the node has %d, which is the most, so remove one", ErrNoRoom, Most)
	case slices.Contains(taken, keyOf(name)):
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

package readers

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

type reader struct {
	name     identity.Name
	cursor   string // what it has acknowledged
	notifies bool   // see Forward; it is stored, since the reader outlasts the forward's settings
}

// keyOf depends only on the name, so readers that were added on two branches of a log are all there once those are joined.
func (r Readers) keyOf(name identity.Name) mail.NoteKey {
	return mail.ReaderNotes.Of(r.prefix + string(name))
}

const notifiesSuffix = " notifies"

func (r Readers) note(of reader) mail.Note {
	if of.notifies {
		of.cursor += notifiesSuffix
	}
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
		if !bytes.HasPrefix(n.Data, []byte(r.prefix)) {
			continue
		}
		name, cursor, _ := strings.Cut(string(n.Data), " ")
		cursor, notifies := strings.CutSuffix(cursor, notifiesSuffix)
		if name = name[len(r.prefix):]; strings.Contains(name, "/") {
			continue
		}
		if notifies && slices.Contains(r.needs.Forwards, Forward{Name: identity.Name(name)}) { // it now takes whole messages, and has had none
			cursor = ""
		}
		if same := all.find(identity.Name(name)); same == nil {
			all = append(all, reader{identity.Name(name), cursor, notifies})
		} else if same.cursor, err = r.tray.Join(now, same.cursor, cursor); err != nil { // it has moved on two branches
			return nil, err
		}
	}
	if len(all) == 0 && r.impliesDefault(now) {
		all = list{{name: Default}}
	}
	return all, err
}

func (l list) without(name identity.Name) list {
	return slices.DeleteFunc(l, func(r reader) bool { return r.name == name })
}

func (l list) find(name identity.Name) *reader {
	if i := slices.IndexFunc(l, func(r reader) bool { return r.name == name }); i >= 0 {
		return &l[i]
	}
	return nil
}

// add has room for Default and for forwards, however many readers there are.
func (r Readers) add(l *list, name identity.Name) (*reader, error) {
	forward := r.holders(nil).find(name)
	named := len(*l)
	if l.find(Default) != nil {
		named--
	}
	switch {
	case name != Default && forward == nil && named >= r.most:
		return nil, fmt.Errorf("%w: there are %d, which is the most, so remove one", ErrNoRoom, r.most)
	case r.prefix+string(name) == string(Default):
	case slices.Contains(append(r.box.PinnedKeys(mail.ReaderNotes), mail.ReaderNotes.Of(string(Default))), r.keyOf(name)):
		return nil, fmt.Errorf("%w: its name has the hash of another's, so choose a different one", ErrNoRoom)
	}
	*l = append(*l, reader{name: name, notifies: forward != nil && forward.notifies})
	return l.find(name), nil
}

func (l list) cursors() (all []string) {
	for _, r := range l {
		all = append(all, r.cursor)
	}
	return all
}

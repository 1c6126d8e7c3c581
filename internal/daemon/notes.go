package daemon

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func (d *daemon) NoteKeys() (keys []mail.NoteKey, err error) {
	err = d.read(func(now time.Duration) error { keys, err = d.node.NoteKeys(now); return err })
	return keys, err
}

func (d *daemon) Notes(keys []mail.NoteKey) (notes []mail.Note, err error) {
	err = d.read(func(now time.Duration) error { notes, err = d.node.Notes(now, keys); return err })
	return notes, err
}

func (d *daemon) ChangeNotes(drop []mail.NoteKey, add []mail.Note) error {
	_, err := await(d, d.ended, func(now time.Duration, done func(struct{}, error)) {
		d.node.ChangeNotes(now, drop, add, func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (d *daemon) Term() (term string, err error) {
	err = d.read(func(now time.Duration) error { term, err = d.node.Term(now); return err })
	return term, err
}

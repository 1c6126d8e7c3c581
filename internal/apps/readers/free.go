package readers

import (
	"errors"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// Needs are what a tray's mail is kept for, besides its stored readers.
type Needs struct {
	// Forwards are those of the settings. Each holds all mail until its reader has moved.
	Forwards []Forward
	// Copies are the cursors of those who must have each message, and never ask for it to be freed.
	Copies []string
	// Look, if set, sees the mail in the event that frees it. Nothing is acknowledged or freed if it fails.
	Look func(now time.Duration, freeing []mail.Entry) error
}

// A Forward is a reader that the node runs itself.
type Forward struct {
	Name identity.Name
	// Notifies says that it may pass on only part of a message, so it frees nothing alone.
	Notifies bool
}

// With returns the same readers, for a tray that has those needs.
func (r Readers) With(needs Needs) Readers {
	r.needs = needs
	return r
}

// holders are the stored readers, and the forwards.
func (r Readers) holders(stored list) list {
	all := slices.Clone(stored)
	for _, f := range r.needs.Forwards {
		if all.find(f.Name) == nil {
			all = append(all, reader{name: f.Name})
		}
		all.find(f.Name).notifies = f.Notifies
	}
	return all
}

// unneeded returns the entries that every holder has passed, if one of those takes whole messages.
func (r Readers) unneeded(now time.Duration, holders list) ([]mail.Entry, error) {
	if !slices.ContainsFunc(holders, func(one reader) bool { return !one.notifies }) {
		return nil, nil
	}
	for _, cursor := range r.needs.Copies {
		if _, err := r.tray.Join(now, "", cursor); errors.Is(err, mail.ErrBadCursor) { // another node's has passed nothing
			return nil, nil
		}
	}
	return r.tray.Passed(now, append(holders.cursors(), r.needs.Copies...))
}

// change is the one way in which readers free mail. It writes notes, and then frees the unneeded entries, but for those that
// are spared. One sync and one round of copies serve both.
func (r Readers) change(now time.Duration, holders list, drop []mail.NoteKey, add []mail.Note, spared func(mail.Entry) bool, done func(error)) {
	entries, err := r.unneeded(now, holders)
	if spared != nil {
		entries = slices.DeleteFunc(entries, spared)
	}
	if err == nil && len(entries) > 0 && r.needs.Look != nil {
		err = r.needs.Look(now, entries)
	}
	if err != nil {
		done(err)
		return
	}
	if len(drop)+len(add)+len(entries) > 0 {
		r.Upgrade(now)
	}
	both := mail.AfterBoth(done)
	r.box.ChangeNotes(now, drop, add, both)
	r.box.Free(now, entries, both)
}

// Review frees what nobody needs any more. It follows a change of the needs.
func (r Readers) Review(now time.Duration) error {
	all, err := r.load(now)
	if err == nil {
		r.change(now, r.holders(all), nil, nil, nil, func(error) {})
	}
	return err
}

// Release is for messages that Default is done with, though it cannot acknowledge all before them. They lie before a cursor.
// It frees those that nobody else needs, and remembers nothing of the others.
func (r Readers) Release(now time.Duration, before string, entries map[mail.Entry]bool, done func(error)) {
	all, err := r.load(now)
	if err != nil {
		done(err)
		return
	}
	holders := append(r.holders(all).without(Default), reader{name: Default, cursor: before})
	r.change(now, holders, nil, nil, func(e mail.Entry) bool { return !entries[e] }, done)
}

// No reader has the names of these notes.
var (
	// allStored says that Default has a note if it is a reader. Format 4 gave it none while it was alone.
	allStored = Readers{prefix: "//"}.note(reader{})
	// othersFirst is format 4's word that only people's mail has been freed.
	othersFirst = Readers{prefix: "/"}.note(reader{})
)

func (r Readers) noted(now time.Duration, note mail.Note) bool {
	notes, err := r.box.PinnedNotes(now, note.Key)
	return err != nil || len(notes) > 0
}

// impliesDefault reports whether a tray with no stored reader may have had Default under format 4.
func (r Readers) impliesDefault(now time.Duration) bool {
	return r.box.HasFreed() && !r.noted(now, allStored) && (r.prefix != "" || !r.noted(now, othersFirst))
}

// Upgrade must come before any mail is freed, since that is format 4's only sign of Default.
func (r Readers) Upgrade(now time.Duration) {
	if r.noted(now, allStored) {
		return
	}
	var notes []mail.Note
	people, _ := r.box.People().All(now)
	for _, person := range append(people, mail.Person{Tray: mail.OwnTray}) {
		hers := OfTray(r.box, person.Tray)
		all, _ := hers.load(now)
		if unnamed := all.find(Default); unnamed != nil {
			notes = append(notes, hers.note(*unnamed))
		}
	}
	r.box.ChangeNotes(now, nil, append(notes, allStored), func(error) {}) // a log that takes no note frees no mail either
}

package readers

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/state"
)

// Needs are what a tray's mail is kept for, besides its stored readers.
type Needs struct {
	// Forwards are those of the settings. Each holds all mail until its reader has moved.
	Forwards []Forward
	Page     Page // or nil
	// Look, if set, sees the mail in the event that frees it. Nothing is acknowledged or freed if it fails. It sees at least
	// the first entry, and may leave the rest to a later event.
	Look func(now time.Duration, freeing []mail.Entry) (seen int, _ error)
	// Unfinished, if set, is called in each event that frees some and leaves more. The Page sees to those in any case.
	Unfinished func()
}

// mostInAnEvent keeps a node relaying while it frees a large inbox, if it has a Page to go on with that.
const mostInAnEvent = 1 << 14

// A Page must have each message before it is freed, and never asks for that.
type Page interface {
	// Take returns those of the entries that it can do without, and may reuse their slice. It calls [Readers.Review] once
	// it has the others.
	Take(now time.Duration, entries []mail.Entry) []mail.Entry
	// Freed follows in the same event, unless the change is refused.
	Freed(now time.Duration, entries []mail.Entry)
	// Postponed follows that if some that it could do without are left. It calls [Readers.Review] soon.
	Postponed(now time.Duration)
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
	others := !r.tray.KnowsItsReaders() || len(r.box.Dormant(now, r.keyOf(""))) > 0 // from before a loss, who have had none of the new mail
	if others || !slices.ContainsFunc(holders, func(one reader) bool { return !one.notifies }) {
		return nil, nil
	}
	return r.tray.Passed(now, holders.cursors())
}

// change is the one way in which readers free mail. It adds the unneeded entries to a change, but for those that are spared.
func (r Readers) change(now time.Duration, holders list, c state.Change, spared func(mail.Entry) bool, done func(error)) {
	entries, err := r.unneeded(now, holders)
	if spared != nil {
		entries = slices.DeleteFunc(entries, spared)
	}
	if len(entries) > 0 && r.box.HalfOpen() {
		r.tray.Unjam()
	}
	step := len(entries)
	if len(entries) > 0 && r.needs.Page != nil {
		entries = r.needs.Page.Take(now, entries)
		step = min(len(entries), mostInAnEvent)
	}
	if err == nil && step > 0 && r.needs.Look != nil {
		step, err = r.needs.Look(now, entries[:step])
	}
	if err != nil {
		done(err)
		return
	}
	c.Free = entries[:step]
	r.commit(now, c, func(answer error) { err = answer; done(answer) })
	if err != nil || r.needs.Page == nil { // a refusal comes at once
		return
	}
	if step > 0 {
		r.needs.Page.Freed(now, c.Free)
	}
	if step < len(entries) {
		if r.needs.Page.Postponed(now); r.needs.Unfinished != nil {
			r.needs.Unfinished()
		}
	}
}

func (r Readers) commit(now time.Duration, c state.Change, done func(error)) {
	if len(c.Delete)+len(c.Put)+len(c.Free) > 0 {
		r.Upgrade(now)
	}
	r.box.Commit(now, c, func(err error) {
		if errors.Is(err, state.ErrTombstones) {
			err = fmt.Errorf("%w: %w, so use one of those names again", ErrNoRoom, err)
		}
		done(err)
	})
}

// Review frees what nobody needs any more. It follows a change of the needs.
func (r Readers) Review(now time.Duration) error {
	all, err := r.load(now)
	if err == nil {
		r.change(now, r.holders(all), state.Change{}, nil, func(error) {})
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
	r.change(now, holders, state.Change{}, func(e mail.Entry) bool { return !entries[e] }, done)
}

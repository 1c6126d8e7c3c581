package readers

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/annex"
	"harborline.example/voltmesh/internal/state"
)

// Format 4 stored no Default while that was a tray's only reader. Its only sign was that the node had freed some mail.

var upgradeTable = &state.Table{ID: state.ReaderUpgrade, Class: state.Reserved, Quota: state.Quota{Rows: 2, Bytes: 100, Tombstones: 1}}

// noted is true unless the node is whole, so that no reader is implied.
func (r Readers) noted(now time.Duration, fact string) bool {
	_, found, err := r.box.Row(now, state.Key{Table: upgradeTable, Name: fact})
	return found || err != nil || r.box.HalfOpen()
}

// impliesDefault reports whether a tray with no stored reader may have had Default under format 4.
func (r Readers) impliesDefault(now time.Duration) bool {
	return r.box.HasFreed() && !r.noted(now, annex.AllReadersStored) && (r.owner.Personal() || !r.noted(now, annex.OnlyPeopleFreed)) &&
		!r.box.Hides(now, r.keyOf(Default), state.Beginning)
}

// Upgrade stores each Default that is implied. It must come before any mail is freed.
func (r Readers) Upgrade(now time.Duration) {
	if r.noted(now, annex.AllReadersStored) {
		return
	}
	write := func(put state.Put) {
		r.box.Commit(now, state.Change{Put: []state.Put{put}}, func(error) {}) // a log that takes no row frees no mail either
	}
	people, _ := r.box.People().All(now)
	for _, person := range append(people, mail.Person{Tray: mail.OwnTray}) {
		hers := OfTray(r.box, person.Tray)
		if rows, _ := r.box.Rows(now, hers.keyOf("")); len(rows) == 0 && hers.impliesDefault(now) {
			write(state.Put{Key: hers.keyOf(Default), Born: state.Beginning})
		}
	}
	write(state.Put{Key: state.Key{Table: upgradeTable, Name: annex.AllReadersStored}})
}

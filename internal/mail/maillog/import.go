package maillog

import (
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
)

// This file lets a log be filled from another store before its users have it.

// doubtful is the term and the era of a log whose imported history may lack something. It is below the term of every
// catch-up. It is not random, so that friends still contradict a node that imports that store again.
var doubtful = mark.Term(0).Next(1, 0)

// Beginning returns the first record of the own log of a node that has a store to import.
func Beginning(doubt bool) []byte {
	var s state
	if doubt {
		s.term = term{id: doubtful, era: doubtful}
	}
	return s.encode()
}

type importer struct {
	parcels   []*batch // that a catch-up has fetched; the first trim after it drops them
	holdCause string   // why the log counts as closed, although records may be appended
}

// Parcels returns ways to read the parcels, for each friend that held some.
func (l *Log) Parcels() (copies [][]func() []byte) {
	holders := map[uint32]int{}
	for _, b := range l.parcels {
		if _, known := holders[b.Boot]; !known {
			holders[b.Boot], copies = len(copies), append(copies, nil)
		}
		i := holders[b.Boot]
		copies[i] = append(copies[i], func() []byte { return l.body(b) })
	}
	return copies
}

// Convertible reports whether records may be appended, whether or not the log is held.
func (l *Log) Convertible() bool { return l.phase == open }

// Hold keeps the log closed to its other users, for that cause, and neither trims nor copies it. So no friend is
// refilled, and gives up its old copy, before the log has all that replaces that. The empty cause ends it.
func (l *Log) Hold(cause string) { l.holdCause, l.dirty = cause, true }

// Written reports whether all that was appended is Durable. It then frees the bodies, which are on the disk.
func (l *Log) Written() bool {
	if !l.idle() {
		return false
	}
	for i := len(l.batches) - 1; i >= 0 && l.batches[i].body != nil; i-- {
		l.batches[i].body = nil
	}
	return true
}

// WindClock sets an empty log's clock to that reading, so that it can tell of times before the log began.
func (l *Log) WindClock(now, reading time.Duration) {
	if len(l.batches) == 0 {
		l.atBoot += max(0, reading-l.Clock(now))
	}
}

// Distrust is for a store to import that is damaged. It closes a log that has never caught up, and reports that.
func (l *Log) Distrust(now time.Duration, cause string) (closed bool) {
	if l.head.Term > doubtful {
		return false
	}
	l.close(now, cause)
	return true
}

// OwnRoom reports whether the node's disk has room for that much. It may take what is kept for urgent mail.
func (l *Log) OwnRoom(size int) bool { return !l.failing && l.host.Room().Free >= int64(size) }

// Package pins keeps in a node's log which key each of its correspondents had when mail last passed.
//
// Mail knows a correspondent by name, and two homes can hold one. The office keeps to the key that it has used, but its cache
// may be lost. A pin joins the batch of the first note or verdict about a name, so it costs no sync and is as safe as that.
package pins

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// Both have the name's ID and the key's hint.
const (
	kindPin      = 4*maillog.FirstKind + 12
	kindBriefPin = maillog.BriefKind + 12
)

type pin struct {
	at  mark.Mark
	key post.KeyHint
}

// An Office knows the keys that are in use.
type Office interface {
	KeyOf(identity.Name) (_ post.KeyHint, known bool)
}

// A Set is a [maillog.User]. It has at most one pin for each name that the authority has signed. The nil Set writes none.
type Set struct {
	log    *maillog.Log
	office Office
	byID   map[wire.ID]pin
	brief  []byte
}

// New returns an empty set, which is then given the log's records.
func New(log *maillog.Log, office Office) *Set {
	s := &Set{log: log, office: office, byID: map[wire.ID]pin{}}
	log.Use(s)
	return s
}

// Of returns the key that a name is pinned to.
func (s *Set) Of(id wire.ID) (_ post.KeyHint, pinned bool) {
	if s == nil {
		return 0, false
	}
	p, pinned := s.byID[id]
	return p.key, pinned
}

// Lacks reports whether the office has a key for the name that is not its pin.
func (s *Set) Lacks(name identity.Name) bool {
	if s == nil {
		return false
	}
	key, known := s.office.KeyOf(name)
	p, pinned := s.byID[name.ID()]
	return known && (!pinned || p.key != key)
}

// Note follows a record of mail for a name, and adds the pin to its batch if the log lacks that.
func (s *Set) Note(now time.Duration, name identity.Name) {
	if s.Lacks(name) {
		s.log.Join()
		s.Write(now, name)
	}
}

// NoteAhead is Note for a record that is copied before earlier ones. It repeats a pin that is among those.
func (s *Set) NoteAhead(now time.Duration, name identity.Name) {
	if s == nil {
		return
	}
	if _, known := s.office.KeyOf(name); known && (s.Lacks(name) || !s.log.Reached(maillog.Safe, s.byID[name.ID()].at)) {
		s.log.Join()
		s.Write(now, name)
	}
}

// Write pins a name whose key the office knows.
func (s *Set) Write(now time.Duration, name identity.Name) {
	key, _ := s.office.KeyOf(name)
	s.Replay(s.log.AppendLazily(now, binary.BigEndian.AppendUint32(wire.AppendID([]byte{kindPin}, name.ID()), uint32(key))))
}

// fields returns the ID and the hint as they are stored, or nil for another user's record.
func fields(record maillog.Record) []byte {
	switch record.Data[0] {
	case kindPin:
		return record.Data[1:]
	case kindBriefPin:
		return maillog.ReadBrief(record.Data).Rest()
	}
	return nil
}

// Replay takes one record, and ignores those of other users. The latest pin of a name counts.
func (s *Set) Replay(record maillog.Record) {
	data := fields(record)
	if s == nil || data == nil {
		return
	}
	r := wire.NewReader(data)
	id, key := r.ID(), post.KeyHint(r.Uint32())
	if old, pinned := s.byID[id]; r.Close() == nil && (!pinned || s.log.Key(old.at).Less(s.log.Key(record.Mark))) {
		s.byID[id] = pin{record.Mark, key}
	}
}

// Live implements [maillog.User]. Pins are carried as briefs.
func (s *Set) Live() int { return 0 }

// Carry implements [maillog.User].
func (s *Set) Carry(record maillog.Record) []byte {
	data := fields(record)
	if data == nil || s.byID[wire.NewReader(data).ID()].at != record.Mark {
		return nil
	}
	s.brief = maillog.Brief(s.brief, kindBriefPin, nil, data)
	return s.brief
}

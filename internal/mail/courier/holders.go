package courier

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/wire"
)

// A holder is a courier that may have a pouch. It is stored before any piece goes to it, so that a cancel can follow.
type holder struct {
	name identity.Name
	keys identity.Generation
	// upTo is the highest number in the pouch that it has synced. It is none while that is not known, or the pouch is void.
	upTo mark.Mark
	// most is the highest number in any pouch that may have gone to it. It is none if that is not known.
	most mark.Mark
}

func (h holder) mayHaveHad(m *outbox.Letter) bool { return h.most.None() || !h.most.Less(m.Number()) }

// custody is what is stored of an errand.
type custody struct {
	holders []holder  // by name
	blind   mark.Term // that pouches must name
	record  mark.Mark
	cost    int
}

// hasKeys reports whether the machine that took the pouch still has its name. No node hears one that has not.
func (s *sender) hasKeys(h holder) bool {
	return !s.Self.Notices.Revoked(h.name) && s.Self.Notices.Generation(h.name) == h.keys
}

func (c *custody) find(courier identity.Name) (i int, found bool) {
	return slices.BinarySearchFunc(c.holders, courier, func(h holder, name identity.Name) int { return cmp.Compare(h.name, name) })
}

// holder is for a courier that may have a pouch, and adds it if it is new.
func (s *sender) holder(e *errand, courier identity.Name, p *pouch) *holder {
	i, found := e.find(courier)
	if fresh := (holder{name: courier, keys: s.Self.Notices.Generation(courier), most: p.upTo}); !found {
		e.holders = slices.Insert(e.holders, i, fresh)
	} else if e.holders[i].keys != fresh.keys {
		e.holders[i] = fresh
	} else if h := &e.holders[i]; !h.most.None() {
		h.most = mark.Max(h.most, p.upTo)
	}
	return &e.holders[i]
}

func (s *sender) noteHolder(now time.Duration, e *errand, courier identity.Name, p *pouch, upTo mark.Mark) {
	if h := s.holder(e, courier, p); h.upTo != upTo {
		h.upTo = upTo
		s.storeHolders(now, e, maillog.Small)
	}
}

// void takes back every pouch for a name, as they have a letter that is cancelled, or the name takes nothing from them.
// The other letters are safe here, and go in the next.
func (s *sender) void(now time.Duration, e *errand) {
	s.discard(now, e, s.giver.drop)
	for i, h := range e.holders {
		if !h.upTo.None() {
			e.former = append(slices.DeleteFunc(e.former, func(had holder) bool { return had.name == h.name }), h)
		}
		e.holders[i].upTo = mark.Mark{}
	}
	e.voids, e.voided = e.voids+1, true
	s.storeHolders(now, e, maillog.Last)
	s.withdrawVoid(now, e)
}

// Recall leaves the pouches alone while they carry a letter that can still arrive. It waits for no courier that never had the
// letter, has left the settings, or has been silent for as long as it keeps anything.
func (s *sender) Recall(now time.Duration, m *outbox.Letter) (done bool) {
	e := s.errands[m.To()]
	if !slices.ContainsFunc(e.holders, func(h holder) bool { return s.mayCarry(h.name) && h.mayHaveHad(m) }) {
		return true
	}
	underWay := func(other *outbox.Letter) bool { return other.Pending() && s.Stage(other) == outbox.Carried }
	if !e.voided && !slices.ContainsFunc(e.letters, underWay) {
		s.void(now, e)
	}
	return false
}

// withdrawVoid needs no key, and no room at either end.
func (s *sender) withdrawVoid(now time.Duration, e *errand) {
	for _, h := range e.holders {
		if h.upTo.None() {
			s.withdraw(now, e, h.name, shelfLife)
		}
	}
}

// withdraw is for an errand with no pouch. Each that has gone was followed by a record of its holders, so the version
// here is at least theirs, and below that of any to come.
func (s *sender) withdraw(now time.Duration, e *errand, courier identity.Name, patience time.Duration) {
	version := s.log.LastDurable()
	version.Place -= min(1, version.Place)
	until := now + patience
	s.giver.withdraw(now, courier, slot{from: s.name, to: e.to}, version, until, func(now time.Duration, result status) {
		if i, found := e.find(courier); found && (result == accepted || now >= until) && s.errands[e.to] == e {
			e.holders = slices.Delete(e.holders, i, i+1)
			s.storeHolders(now, e, maillog.Small)
		}
	})
}

func (s *sender) storeHolders(now time.Duration, e *errand, need maillog.Need) (stored bool) {
	data := e.blind.Append(wire.AppendBytes([]byte{kindHolders}, e.to))
	for _, h := range e.holders {
		data = binary.AppendUvarint(h.upTo.Append(wire.AppendBytes(data, h.name), mark.Mark{}), uint64(h.keys))
		data = h.most.Append(data, mark.Mark{})
	}
	if stored = s.log.Room(need, len(data)); stored {
		s.setRecord(e, s.log.Append(now, data))
	}
	return stored
}

func (s *sender) setRecord(e *errand, record maillog.Record) {
	cost := len(record.Data) + maillog.RecordOverhead
	e.record, e.cost, s.live = record.Mark, cost, s.live+cost-e.cost
}

func (s *sender) openHolders(record maillog.Record) {
	r := wire.NewReader(record.Data[1:])
	e := s.errands[identity.ReadName(r)]
	if e == nil {
		return
	}
	for e.blind, e.holders = mark.ReadTerm(r), nil; r.Len() > 0; {
		h := holder{name: identity.ReadName(r), upTo: mark.Read(r, mark.Mark{})}
		if h.keys = s.Self.Notices.Generation(h.name); record.Data[0] == kindHolders {
			h.keys, h.most = identity.Generation(r.Uvarint()), mark.Read(r, mark.Mark{})
		}
		e.holders = append(e.holders, h)
	}
	s.setRecord(e, record)
}

package courier

import (
	"cmp"
	"encoding/binary"
	"maps"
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
	past mark.Term // by its last word, or 0
	charge
}

// A charge is the letters that a courier may still deliver, or have a receipt for.
type charge struct {
	most    mark.Mark // the highest number in any pouch that may have gone to it, or none if that is not known
	cleared mark.Mark // it has had its say on those that had failed by this key
}

func (c charge) covers(m *outbox.Letter) bool {
	return (c.most.None() || !c.most.Less(m.Number())) && (m.FailedAt().None() || c.cleared.Less(m.FailedAt()))
}

// with covers all that either does.
func (c charge) with(other charge) charge {
	both := charge{cleared: mark.Min(c.cleared, other.cleared)}
	if !c.most.None() && !other.most.None() {
		both.most = mark.Max(c.most, other.most)
	}
	return both
}

// mayBring reports whether a failed letter may still arrive by way of a holder. One that has a later pouch may have handed
// the earlier on, which matters unless the letter's time is up.
func (h holder) mayBring(m *outbox.Letter, clock time.Duration) bool {
	return h.covers(m) && (h.upTo.None() || h.past != 0 && m.HasTime(clock))
}

// custody is what is stored of an errand.
type custody struct {
	holders []holder  // by name
	blind   mark.Term // that pouches must name
	lost    charge    // of couriers whose disks may have taken receipts, unless it is zero
	record  mark.Mark
	cost    int
}

// hasKeys reports whether the machine that took the pouch still has its name. No node hears one that has not.
func (s *sender) hasKeys(h holder) bool {
	return !s.Self.Notices.Out(h.name) && s.Self.Notices.Generation(h.name) == h.keys
}

func (c *custody) find(courier identity.Name) (i int, found bool) {
	return slices.BinarySearchFunc(c.holders, courier, func(h holder, name identity.Name) int { return cmp.Compare(h.name, name) })
}

// holder is for a courier that may have a pouch, and adds it if it is new.
func (s *sender) holder(e *errand, courier identity.Name, p *pouch) *holder {
	i, found := e.find(courier)
	if fresh := (holder{name: courier, keys: s.Self.Notices.Generation(courier), charge: charge{p.upTo, p.failedBy}}); !found {
		e.holders = slices.Insert(e.holders, i, fresh)
	} else if e.holders[i].keys != fresh.keys {
		e.holders[i] = fresh
	} else if h := &e.holders[i]; !h.most.None() {
		h.most = mark.Max(h.most, p.upTo)
	}
	e.holders[i].cleared = mark.Min(e.holders[i].cleared, p.failedBy)
	return &e.holders[i]
}

// hear takes a holder's word.
func (e *errand) hear(h *holder, w word) {
	if h.past != 0 && w.past != 0 && h.past != w.past {
		e.lost = charge{mark.Max(e.lost.most, cmp.Or(h.most, highest(e.letters))), mark.Min(cmp.Or(e.lost, h.charge).cleared, h.cleared)}
	}
	h.past = cmp.Or(w.past, h.past)
}

// noteHolder takes none for a courier that has lost the pouch. One that has it has dropped all earlier ones.
func (s *sender) noteHolder(now time.Duration, e *errand, o *offer, p *pouch, upTo mark.Mark) {
	h := s.holder(e, o.courier, p)
	before := *h
	if e.hear(h, o.word); !upTo.None() && o.word.past != 0 && !o.word.owes {
		h.cleared = p.failedBy
	}
	if h.upTo = upTo; *h != before {
		s.storeHolders(now, e, maillog.Small)
	}
}

func (s *sender) Outdated(now time.Duration, m *outbox.Letter) {
	if !s.opened {
		s.outdated = append(s.outdated, m)
	} else if s.Stage(m) == outbox.Carried && !s.log.Failing() {
		e := s.errands[m.To()]
		e.heardAt = now - silence
		s.void(now, e)
		s.due.Hasten(e, now)
	}
}

// Prolonged leaves couriers their pouch until the next replaces it. Until then they do not count as having that letter.
func (s *sender) Prolonged(now time.Duration, m *outbox.Letter) {
	if s.Stage(m) != outbox.Carried || s.log.Failing() {
		return
	}
	e, before := s.errands[m.To()], m.Number()
	before.Place -= min(1, before.Place)
	s.discard(now, e, s.giver.drop)
	for i, h := range e.holders {
		e.noteFormer(h)
		e.holders[i].upTo = mark.Min(h.upTo, before)
	}
	s.storeHolders(now, e, maillog.Small)
	s.due.Hasten(e, now)
}

// void takes back every pouch for a name, as they have a letter that is outdated, or the name takes nothing from them.
// The other letters are safe here, and go in the next.
func (s *sender) void(now time.Duration, e *errand) {
	s.discard(now, e, s.giver.drop)
	for i, h := range e.holders {
		e.noteFormer(h)
		e.holders[i].upTo = mark.Mark{}
	}
	e.voids, e.voided = e.voids+1, true
	s.storeHolders(now, e, maillog.Last)
	s.withdrawVoid(now, e)
}

// Recall leaves the pouches alone while they carry a letter that can still arrive. It waits for no courier that never had the
// letter, has had its say, has left the settings, or has been silent for as long as it keeps anything.
func (s *sender) Recall(now time.Duration, m *outbox.Letter) (done bool) {
	e := s.errands[m.To()]
	if !slices.ContainsFunc(e.holders, func(h holder) bool { return s.mayCarry(h.name) && h.covers(m) }) {
		return true
	}
	if e.refused == nil {
		e.refused = map[*outbox.Letter]bool{}
	}
	if !e.refused[m] {
		maps.DeleteFunc(e.refused, func(other *outbox.Letter, _ bool) bool { return !other.Unsettled() || !other.Pending() })
		e.refused[m] = true
	}
	underWay := func(other *outbox.Letter) bool {
		return other.Pending() && !other.Outrun() && s.Stage(other) == outbox.Carried && !e.refused[other]
	}
	if !e.voided && !slices.ContainsFunc(e.letters, underWay) {
		s.void(now, e)
	}
	return false
}

func (s *sender) MayHaveLostReceipt(m *outbox.Letter) bool {
	lost := s.errands[m.To()].lost
	return lost != charge{} && lost.covers(m)
}

// withdrawVoid needs no key, and no room at either end.
func (s *sender) withdrawVoid(now time.Duration, e *errand) {
	for _, h := range e.holders {
		if h.upTo.None() {
			e.noteFormer(h)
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
	var j *job
	j = s.giver.withdraw(now, courier, slot{from: s.name, to: e.to}, version, until, func(now time.Duration, result status) {
		if i, found := e.find(courier); found && (result == accepted || now >= until) && s.errands[e.to] == e {
			e.hear(&e.holders[i], j.word)
			e.holders = slices.Delete(e.holders, i, i+1)
			s.storeHolders(now, e, maillog.Small)
		}
	})
}

func (s *sender) storeHolders(now time.Duration, e *errand, need maillog.Need) (stored bool) {
	data := e.custody.append(wire.AppendBytes([]byte{kindHolders}, e.to))
	if stored = s.log.Room(need, len(data)); stored {
		s.setRecord(e, s.log.Append(now, data))
	}
	return stored
}

func (s *sender) setRecord(e *errand, record maillog.Record) {
	cost := len(record.Data) + maillog.RecordOverhead
	e.record, e.cost, s.live = record.Mark, cost, s.live+cost-e.cost
}

func (s *sender) openHolders(now time.Duration, record maillog.Record) {
	r := wire.NewReader(record.Data[1:])
	e := s.errands[identity.ReadName(r)]
	if e == nil {
		return
	}
	earlier := e.custody
	e.custody.read(r, record.Data[0] == kindHolders)
	for i := 0; record.Data[0] == kindKeylessHolders && i < len(e.holders); i++ {
		e.holders[i].keys = s.Self.Notices.Generation(e.holders[i].name)
	}
	if s.setRecord(e, record); !earlier.record.None() {
		e.custody.add(earlier)
		s.storeHolders(now, e, maillog.Last)
	}
}

// add takes what a half-open node had lacked. A holder that is known to have a later pouch has dropped the earlier.
func (c *custody) add(earlier custody) {
	for _, h := range earlier.holders {
		if i, found := c.find(h.name); !found {
			c.holders = slices.Insert(c.holders, i, h)
		} else if c.holders[i].upTo.None() {
			c.holders[i].charge = c.holders[i].with(h.charge)
		}
	}
	if earlier.lost != (charge{}) {
		c.lost = cmp.Or(c.lost, earlier.lost).with(earlier.lost)
	}
}

// withWords follows the blind term, unless the record has only each holder's name, upTo, keys and most. No name begins so.
const withWords = 0

func (c *custody) append(b []byte) []byte {
	var none mark.Mark
	b = c.lost.cleared.Append(c.lost.most.Append(append(c.blind.Append(b), withWords), none), none)
	for _, h := range c.holders {
		b = binary.AppendUvarint(h.upTo.Append(wire.AppendBytes(b, h.name), none), uint64(h.keys))
		b = h.past.Append(h.cleared.Append(h.most.Append(b, none), none))
	}
	return b
}

func (c *custody) read(r *wire.Reader, withKeys bool) {
	var none mark.Mark
	c.blind, c.holders = mark.ReadTerm(r), nil
	words := r.Skip(withWords)
	if words {
		c.lost = charge{mark.Read(r, none), mark.Read(r, none)}
	}
	for r.Len() > 0 {
		h := holder{name: identity.ReadName(r), upTo: mark.Read(r, none)}
		if withKeys {
			h.keys, h.most = identity.Generation(r.Uvarint()), mark.Read(r, none)
		}
		if words {
			h.cleared, h.past = mark.Read(r, none), mark.ReadTerm(r)
		}
		c.holders = append(c.holders, h)
	}
}

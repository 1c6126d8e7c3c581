package alerts

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// The records of an alert. Its names come first, so that they count for nothing unless all were written. A trim takes the
// oldest records first, so it has folded an outcome into the names before that can leave the log.
const (
	kindAlertNames     = 5*maillog.FirstKind + iota // for each a name, and either a verdict and a tag, or its keys
	kindAlert                                       // its terms, the marks of its names, and its body
	kindAlertEnded                                  // its number, like all notes
	kindAlertCancelled                              // likewise
	kindAlertClosed                                 // and a bit for each name that has expired with no letter
	kindAlertForgotten
	kindAlertProlonged // a later deadline, and a byte if it has become urgent, which a trim folds into its terms
	kindAlertExpired   // and the places in its list of further names that have expired with no letter
)

const (
	importedFlag = 1 << iota
	againFlag
)

// keysFlag marks a generation that stands in place of a verdict. The first is written as 0.
const keysFlag = 0x80

const (
	namesInPart = 256
	maxAlertID  = 64 // or key
	// namesCost is the most that a name's length, verdict and tag take.
	namesCost = 3 + len(letter.Tag{})
	// termsCost is more than an alert's own record and its live notes take, without the body and the marks of its names.
	termsCost = 2*maxAlertID + 64 + 3*(maillog.RecordOverhead+mark.MaxSize)
)

// A namePart is the recipients of one record.
type namePart struct{ recipients []*recipient }

func alertCost(a *mail.Alert) int {
	cost := termsCost + len(a.Body) + (len(a.Names)/namesInPart+1)*(maillog.RecordOverhead+mark.MaxSize)
	for _, name := range a.Names {
		cost += len(name) + namesCost
	}
	return cost
}

func (a *alert) weigh() {
	whole := a.Alert
	for _, r := range a.recipients {
		whole.Names = append(whole.Names, r.name)
	}
	a.cost = alertCost(&whole)
}

func (p *namePart) encode() []byte {
	b := []byte{kindAlertNames}
	for _, r := range p.recipients {
		tag, verdict := r.memory()
		if b = wire.AppendBytes(b, r.name); verdict != 0 {
			b = tag.Append(append(b, byte(verdict)))
		} else {
			b = append(b, wire.Bit(r.keys > 0, keysFlag)|byte(r.keys))
		}
		if r.letter != nil && r.letter.Forgotten() {
			r.letter, r.tag, r.verdict = nil, tag, verdict
		}
	}
	return b
}

// read keeps the verdicts of an earlier copy, since the two may be of different branches.
func (p *namePart) read(r *wire.Reader) {
	for i := 0; r.Len() > 0 && i < namesInPart; i++ {
		one := &recipient{name: identity.ReadName(r)}
		if b := r.Byte(); b&keysFlag != 0 {
			one.keys = min(identity.Generation(b&^keysFlag), identity.LastGeneration)
		} else if b != 0 {
			one.verdict, one.tag = letter.Verdict(b), letter.ReadTag(r)
		}
		switch {
		case r.Err() != nil:
		case i == len(p.recipients):
			p.recipients = append(p.recipients, one)
		case one.verdict != 0:
			p.recipients[i] = one
		}
	}
}

func (a *alert) encode() []byte {
	b := wire.AppendBool(wire.AppendBytes(wire.AppendBytes([]byte{kindAlert}, a.ID), a.Key), a.Urgent)
	b = append(b, wire.Bit(a.imported, importedFlag)|wire.Bit(a.again, againFlag))
	b = binary.BigEndian.AppendUint64(wire.AppendMillis(b, a.Deadline), uint64(a.At.UnixNano()))
	// The deadline is rounded up, as nothing may fail before it.
	b = binary.AppendUvarint(wire.AppendMillis(wire.AppendMillis(b, a.accepted), a.due+1e6-1), uint64(a.size))
	near := none
	for _, part := range a.parts {
		b, near = part.Append(b, near), part
	}
	return append(b, a.Body...)
}

func (a *alert) read(r *wire.Reader) {
	a.ID, a.Key, a.Urgent = string(r.Bytes(maxAlertID)), string(r.Bytes(maxAlertID)), r.Bool()
	a.body = bodyID(a.Key)
	flags := r.Byte()
	a.imported, a.again = flags&importedFlag != 0, flags&againFlag != 0
	a.Deadline, a.At = wire.Millis(r), time.Unix(0, int64(r.Uint64())).UTC()
	a.accepted, a.due, a.size, a.parts = wire.Millis(r), wire.Millis(r), r.Int(mail.MaxAlertNames), nil
	for near := none; len(a.parts)*namesInPart < a.size; a.parts = append(a.parts, near) {
		near = mark.Read(r, near)
	}
	a.Body = slices.Clone(r.Take(min(r.Len(), mail.MaxBody)))
}

func (s *Sender) writeAlert(now time.Duration, a *alert, d *draft) {
	s.door.LapseHalted(now, a.body)
	for recipients := range slices.Chunk(a.recipients, namesInPart) {
		part := &namePart{recipients}
		var number mark.Mark
		if i, data := len(a.parts), part.encode(); d.has(i, data) {
			number = d.written[i]
		} else {
			number = s.log.Append(now, data).Mark
		}
		a.parts, s.parts[number] = append(a.parts, number), part
	}
	record := s.log.Append(now, a.encode())
	a.number, a.home = record.Mark, record.Home
	a.weigh()
	s.add(a)
}

func (s *Sender) noteAlert(now time.Duration, a *alert, kind byte, more []byte) maillog.Record {
	return s.log.AppendEnd(now, append(a.number.Append([]byte{kind}, none), more...), a.home)
}

// Live implements [maillog.User].
func (s *Sender) Live() int { return s.live }

// Carry implements [maillog.User].
func (s *Sender) Carry(record maillog.Record) []byte {
	switch record.Data[0] {
	case kindAlertNames:
		if part := s.parts[record.Mark]; part != nil {
			return part.encode()
		}
		if s.drafted(record.Mark) {
			return record.Data
		}
	case kindAlert:
		if a := s.byMark[record.Mark]; a != nil {
			a.home = record.Home
			return a.encode()
		}
	case kindAlertEnded, kindAlertCancelled:
		if a := s.byMark[mark.Read(wire.NewReader(record.Data[1:]), none)]; a != nil && (record.Mark == a.ended || record.Mark == a.cancelled || record.Mark == a.lastEnd) {
			a.noteHome(record)
			return record.Data
		}
	}
	return nil
}

// Replay ignores the records of other users. Those of an alert may come in any order.
func (s *Sender) Replay(record maillog.Record) {
	kind, r, number := record.Data[0], wire.NewReader(record.Data[1:]), record.Mark
	switch {
	case kind < kindAlertNames || kind > kindAlertExpired:
		return
	case kind == kindAlertNames:
		if s.parts[number] == nil {
			s.parts[number] = &namePart{}
		}
		s.parts[number].read(r)
		return
	case kind != kindAlert:
		number = mark.Read(r, none)
	}
	a := s.byMark[number]
	if a == nil {
		a = &alert{number: number}
		s.byMark[number] = a
	}
	switch kind {
	case kindAlert:
		a.read(r)
		a.home, a.accepted, a.due = record.Home, max(0, a.accepted-record.Home.Skew()), max(0, a.due-record.Home.Skew())
	case kindAlertEnded:
		a.ended, a.lastEnd = earliest(a.ended, record.Mark), mark.Max(a.lastEnd, record.Mark)
		a.noteHome(record)
	case kindAlertCancelled:
		a.ended, a.cancelled = earliest(a.ended, record.Mark), earliest(a.cancelled, record.Mark)
		a.noteHome(record)
	case kindAlertClosed:
		a.closed, a.expired = record.Mark, slices.Clone(r.Rest())
	case kindAlertExpired:
		a.closed = mark.Max(a.closed, record.Mark)
		for r.Len() > 0 {
			if i := r.Int(mail.MaxAlertNames); r.Err() == nil {
				a.expired = append(a.expired, make([]byte, max(0, i/8+1-len(a.expired)))...)
				a.expired[i/8] |= 1 << (i % 8)
			}
		}
	case kindAlertForgotten:
		a.forgotten = true
	case kindAlertProlonged:
		a.prolonged = max(a.prolonged, wire.Millis(r)-record.Home.Skew())
		a.madeUrgent = a.madeUrgent || r.Len() > 0 && r.Bool()
	}
}

func (a *alert) noteHome(note maillog.Record) {
	if note.Mark == a.ended {
		a.endedAt = note.Home
	}
}

func earliest(known, other mark.Mark) mark.Mark {
	if known.None() || other.Less(known) {
		return other
	}
	return known
}

// Open joins the alerts that were replayed to their letters, before any of those is forgotten.
func (s *Sender) Open(now time.Duration) {
	all := slices.SortedFunc(maps.Values(s.byMark), func(a, b *alert) int { return s.log.Key(a.number).Compare(s.log.Key(b.number)) })
	parts := s.parts
	s.byMark, s.parts = map[mark.Mark]*alert{}, map[mark.Mark]*namePart{}
	all = slices.DeleteFunc(all, func(a *alert) bool { return a.forgotten || a.size == 0 })
	for at, a := range all {
		for i, number := range a.parts {
			if part := parts[number]; part != nil {
				s.parts[number] = part
				s.restorePart(a, i*namesInPart, part)
			}
		}
		first := s.find(a.ID)
		a.expired = nil
		a.lastUntil(a.prolonged)
		a.Urgent = a.Urgent || a.madeUrgent
		a.weigh()
		for _, earlier := range s.list {
			startedAgain := func(later *alert) bool { return later.ID == earlier.ID } // and then wants those names again
			if s.repeatsMissing(a, earlier) && !slices.ContainsFunc(all[at+1:], startedAgain) {
				s.inheritExpired(now, earlier, a)
			}
		}
		if s.add(a); first != nil {
			s.dropAlertTwin(now, first, a)
		}
	}
	for _, a := range s.list {
		a.followedUntil, a.wasRead = now+followedFor, true // whoever followed it is about to ask again
		switch {
		case a.cancelled.None() && (s.cancelledWhileLost(a) || s.cancelledAsRepeat(a)):
			s.cancelAlert(now, a)
		case a.ended.None():
			s.prolong(now, a, a.Urgent)
		default:
			s.stopAlert(now, a)
		}
		s.stopExpired(now, a)
	}
	s.findOvertaken()
}

// dropAlertTwin is for an alert that was accepted again while a fork or a lost tail hid it. The earlier has its place in the
// order. It stays and gets the later deadline and any urgency, unless it has ended too soon for that, or only the later has ended or is cancelled.
func (s *Sender) dropAlertTwin(now time.Duration, first, later *alert) {
	outlasted := first.due < later.due
	switch {
	case s.cancelledWhileLost(first), first.cancelled.None() && (!later.cancelled.None() || outlasted && !first.ended.None()),
		first.ended.None() && !later.ended.None():
		s.forgetAlert(now, first)
		return
	case (outlasted || later.Urgent && !first.Urgent) && first.ended.None():
		first.lastUntil(later.due)
		first.Urgent = first.Urgent || later.Urgent
		s.noteAlert(now, first, kindAlertProlonged, wire.AppendBool(wire.AppendMillis(nil, first.due+1e6-1), first.Urgent))
	}
	s.forgetAlert(now, later)
}

func (a *alert) lastUntil(due time.Duration) {
	if a.due < due {
		a.Deadline, a.due = a.Deadline+due-a.due, due
	}
}

func (s *Sender) restorePart(a *alert, first int, part *namePart) {
	for i, r := range part.recipients[:min(len(part.recipients), a.size-first)] {
		r.of, r.index, a.recipients = a, first+i, append(a.recipients, r)
		switch {
		case r.index/8 < len(a.expired) && a.expired[r.index/8]>>(r.index%8)&1 == 1:
			r.verdict = letter.Refused
		case r.verdict == 0:
			key := s.keyOf(r)
			if r.letter = s.door.Find(key); r.letter == nil && !s.knowsUnsent(a) {
				s.maybeSent[key] = r
				r.era = s.door.EraBefore(r.name, a.number)
			}
		case r.tag.Keyed():
			if m := s.door.Find(r.tag.Key()); settled(m) { // it may not be Confirmed yet
				r.letter = m
			}
		}
	}
}

// findOvertaken keeps the order where the log has a later letter to a name, and not the alert's. That takes a log that was
// put together by a catch-up, or an alert that was imported.
func (s *Sender) findOvertaken() {
	if !slices.ContainsFunc(s.list, func(a *alert) bool { return a.unsent > 0 && (a.imported || !s.knowsUnsent(a)) }) {
		return
	}
	// A letter has the place of its alert, unless it is older. Those of an imported one are older only than the import.
	offered := map[letter.Tag]*alert{}
	for _, a := range slices.Backward(s.list) {
		for _, r := range a.recipients {
			if r.letter != nil {
				offered[r.letter.Tag()] = a
			} else if r.tag.Keyed() {
				offered[r.tag] = a
			}
		}
	}
	for m := range s.door.All() {
		place := m.Number()
		if a := offered[m.Tag()]; a != nil && (a.imported || s.log.Key(a.number).Less(s.log.Key(place))) {
			place = a.number
		}
		for _, r := range s.owed[m.To()] {
			if a := r.of; (a.imported || !s.knowsUnsent(a)) && s.log.Key(a.number).Less(s.log.Key(place)) {
				r.overtaken = true
			}
		}
	}
}

func cost(data []byte) int { return len(data) + maillog.RecordOverhead }

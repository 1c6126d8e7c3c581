package courier

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/wire"
)

// A sender stores each letter's stage, and which couriers have had how much for each name.

// A note is the latest record of a letter's stage.
type note struct {
	stage  outbox.Stage
	record mark.Mark
}

const noteCost = 3 + mark.MaxSize + len(letter.Tag{}) + maillog.RecordOverhead

// holders are the couriers that have synced a pouch.
type holders struct {
	names  []identity.Name
	upTo   []mark.Mark // for each, the highest number in its latest
	blind  mark.Term   // that pouches must name
	record mark.Mark
	cost   int
}

func (s *sender) Offered(now time.Duration, m *outbox.Letter, wish mail.Wish) {
	if (wish == mail.WithCouriers || wish == mail.AsTheNodeIsSet && s.Always) && m.Pending() && s.Stage(m) == outbox.Plain {
		s.log.Join()
		s.note(now, m, outbox.Wished)
	}
}

func (s *sender) wishLater(now time.Duration, id string, done func(error)) {
	switch m := s.hatch.WithID(id); {
	case !m.Pending():
		done(nil)
	case s.log.Failing() || !s.log.Room(maillog.Small, noteCost):
		done(mail.ErrDiskFull)
	default:
		s.Offered(now, m, mail.WithCouriers)
		s.calls.Await(s.log, s.notes[m].record, done)
	}
}

func (s *sender) Stage(m *outbox.Letter) outbox.Stage { return s.notes[m].stage }

func (s *sender) Carriage(m *outbox.Letter) *mail.Carriage {
	if s.Stage(m) == outbox.Plain {
		return nil
	}
	e, c := s.errands[m.To()], &mail.Carriage{}
	for i, name := range e.names {
		if s.Stage(m) == outbox.Carried && !e.upTo[i].Less(m.Number()) {
			c.Couriers = append(c.Couriers, name)
		}
	}
	switch {
	case !m.Pending():
	case s.hatch.Earlier(e.to):
		c.Obstacle = mail.ForUpgrade
	case c.Couriers != nil:
	case e.fits.Less(m.Number()) && !e.reviewed.Less(m.Number()):
		c.Obstacle = mail.ForTurn
	case e.recalls > 1:
		c.Obstacle = mail.ForName
	}
	return c
}

func (s *sender) note(now time.Duration, m *outbox.Letter, stage outbox.Stage) {
	s.index(now, m, note{stage, s.log.Append(now, encodeStage(m, stage)).Mark})
}

func encodeStage(m *outbox.Letter, stage outbox.Stage) []byte {
	return m.Tag().Append(m.Number().Append([]byte{kindStage, byte(stage)}, mark.Mark{}))
}

// readStage returns a nil letter if the outbox has let go of it.
func (s *sender) readStage(record maillog.Record) (*outbox.Letter, note) {
	r := wire.NewReader(record.Data[1:])
	n := note{min(outbox.Stage(r.Byte()), outbox.Carried), record.Mark}
	return s.hatch.Find(mark.Read(r, mark.Mark{}), letter.ReadTag(r)), n
}

func (s *sender) index(now time.Duration, m *outbox.Letter, n note) {
	e := s.errands[m.To()]
	if e == nil {
		e = &errand{to: m.To(), heardAt: now}
		s.errands[e.to] = e
	}
	if s.Stage(m) == outbox.Plain {
		e.letters, s.live = append(e.letters, m), s.live+noteCost
		s.due.Hasten(e, now+gather)
	}
	s.notes[m] = n
}

func (s *sender) forgetSettled(e *errand) {
	e.letters = slices.DeleteFunc(e.letters, func(m *outbox.Letter) bool {
		if !m.Unsettled() {
			delete(s.notes, m)
			s.live -= noteCost
		}
		return !m.Unsettled()
	})
}

func (s *sender) noteHolder(now time.Duration, e *errand, courier identity.Name, upTo mark.Mark) {
	i, known := slices.BinarySearch(e.names, courier)
	if !known {
		e.names, e.upTo = slices.Insert(e.names, i, courier), slices.Insert(e.upTo, i, mark.Mark{})
	}
	if e.upTo[i] != upTo {
		e.upTo[i] = upTo
		s.storeHolders(now, e)
	}
}

// startOver is for a name that takes nothing from the pouches that its couriers have.
func (s *sender) startOver(now time.Duration, e *errand) {
	s.discard(now, e)
	clear(e.upTo)
	s.storeHolders(now, e)
}

func (s *sender) storeHolders(now time.Duration, e *errand) {
	data := e.blind.Append(wire.AppendBytes([]byte{kindHolders}, e.to))
	for i, name := range e.names {
		data = e.upTo[i].Append(wire.AppendBytes(data, name), mark.Mark{})
	}
	if s.log.Room(maillog.Small, len(data)) {
		s.setRecord(e, s.log.Append(now, data))
	}
}

func (s *sender) setRecord(e *errand, record maillog.Record) {
	cost := len(record.Data) + maillog.RecordOverhead
	e.record, e.cost, s.live = record.Mark, cost, s.live+cost-e.cost
}

func (s *sender) replay(record maillog.Record) {
	s.replayed = append(s.replayed, maillog.Record{Mark: record.Mark, Data: bytes.Clone(record.Data)})
}

// open takes a letter that has asked for couriers to be carried, if the note of that may be lost.
func (s *sender) open(now time.Duration) {
	slices.SortStableFunc(s.replayed, func(a, b maillog.Record) int { return s.log.Key(a.Mark).Compare(s.log.Key(b.Mark)) })
	for _, record := range s.replayed {
		if record.Data[0] == kindHolders {
			s.openHolders(record)
		} else if m, n := s.readStage(record); m.Unsettled() && n.stage > s.Stage(m) {
			if s.hatch.MayLackNotes(m) {
				n.stage = outbox.Carried
			}
			s.index(now, m, n)
		}
	}
	s.replayed = nil
}

func (s *sender) openHolders(record maillog.Record) {
	r := wire.NewReader(record.Data[1:])
	if e := s.errands[identity.ReadName(r)]; e != nil {
		for e.blind, e.names, e.upTo = mark.ReadTerm(r), nil, nil; r.Len() > 0; {
			e.names, e.upTo = append(e.names, identity.ReadName(r)), append(e.upTo, mark.Read(r, mark.Mark{}))
		}
		s.setRecord(e, record)
	}
}

// Live implements [maillog.User].
func (s *sender) Live() int { return s.live }

// Carry implements [maillog.User].
func (s *sender) Carry(record maillog.Record) []byte {
	switch record.Data[0] {
	case kindStage:
		if m, _ := s.readStage(record); m != nil && s.notes[m].record == record.Mark {
			return encodeStage(m, s.Stage(m))
		}
	case kindHolders:
		if e := s.errands[identity.ReadName(wire.NewReader(record.Data[1:]))]; e != nil && e.record == record.Mark {
			return record.Data
		}
	}
	return nil
}

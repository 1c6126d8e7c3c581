package migrate

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/wire"
)

// A survey is what the log has already, of all that a conversion would add.
type survey struct {
	*Past
	used     bool                        // it has any record
	written  map[[sha256.Size]byte]bool  // the past's records, without their rounds
	reserved map[letter.Tag]mark.Mark    // the latest number of each letter with an origin
	letters  map[letter.Tag]imported     // those of them that the outbox has
	others   map[letter.Tag]bool         // its other keyed letters
	wroteTo  map[identity.Name]time.Time // no other letter to that name is later; zero if that is not known
}

type imported struct {
	to     identity.Name
	number mark.Mark
}

func newSurvey(p *Past) *survey {
	s := &survey{Past: p, written: map[[sha256.Size]byte]bool{}}
	for record := range p.log.Replay() {
		if s.used = true; !ours(record) {
			continue
		}
		p.Replay(record)
		kind, _, r := readHead(record.Data)
		s.written[sha256.Sum256(bare(record.Data))] = true
		if tag := letter.ReadTag(r); kind == kindPlace && record.Data[0] == kindRound {
			put(&s.reserved, tag, mark.Max(s.reserved[tag], numberAfter(record.Mark)))
		}
	}
	return s
}

// numberAfter is the mark that is reserved behind a letter's origin.
func numberAfter(origin mark.Mark) mark.Mark {
	origin.Place++
	return origin
}

func (s *survey) findLetters() {
	for record := range s.log.Replay() {
		switch to, tag, number, ok := outbox.Mentioned(record); {
		case !ok:
		case s.origins[tag] != nil:
			put(&s.letters, tag, imported{to, number})
		default:
			put(&s.others, tag, true)
			at := s.log.Import.WrittenAt(record.Home)
			if before, wrote := s.wroteTo[to]; !wrote || at.IsZero() || !before.IsZero() && at.After(before) {
				put(&s.wroteTo, to, at)
			}
		}
	}
}

// sent reports whether the outbox has a letter, or has had it and forgotten it.
func (s *survey) sent(tag letter.Tag) bool {
	if _, has := s.letters[tag]; has || s.others[tag] {
		return true
	}
	number, reserved := s.reserved[tag]
	if !reserved {
		return s.origins[tag] != nil // in format 2 the two shared a batch
	}
	return number.Term >= s.log.Era() && slices.ContainsFunc(s.kept, func(kept mark.Mark) bool { return kept.Term == number.Term && number.Less(kept) })
}

// A plan is the steps of one conversion.
type plan struct {
	*survey
	round uint64
	began time.Duration
	tasks []task // that are left
}

// A task is some steps of one kind. Each appends a little and returns how much, or says why it has to be tried again.
type task struct {
	next, steps int
	step        func(now time.Duration, i int) (size int, trouble string)
}

func newPlan(now time.Duration, s *survey, round uint64, m *format1.Mail, eras []byte, read sources) *plan {
	p := &plan{survey: s, round: round, began: now}
	fates := map[letter.Tag]format1.Fate{}
	for _, o := range s.outcomes {
		if o.fate != format1.Unconfirmed && (o.fate != format1.Unknown || fates[o.tag] == 0) {
			fates[o.tag] = o.fate
		}
	}
	p.addLetters(slices.DeleteFunc(m.Letters, func(l format1.Letter) bool { return fates[tagOf(l.ID)] != 0 }))
	if eras != nil {
		p.add(1, func(int) []byte { return eras })
	}
	senders := slices.Sorted(maps.Keys(m.Streams))
	p.add(len(senders), func(i int) []byte {
		return m.Streams[senders[i]].Append(wire.AppendBytes([]byte{kindStreams}, senders[i]))
	})
	p.add(len(m.Shown), func(i int) []byte { return encodeShown(m.Shown[i]) })
	p.add(1, func(int) []byte { return m.Acked.Append([]byte{kindAcked}) })
	entries := slices.DeleteFunc(m.Entries, func(e format1.Entry) bool { return s.acked.Passed(e.At) })
	p.add(len(entries), func(i int) []byte {
		if body := entries[i].Body.Read(); body != nil {
			return encodeEntry(&entries[i], body)
		}
		return nil
	})
	// Once clients have been served, an id that has its last word, or will get it from the outbox, needs no other.
	outcomes := slices.DeleteFunc(m.Outcomes, func(o format1.Outcome) bool {
		tag := tagOf(o.ID)
		return !s.latest.done.None() && (s.sent(tag) || fates[tag] != 0 && (fates[tag] != format1.Unknown || o.Fate == format1.Unconfirmed))
	})
	p.add(len(outcomes), func(i int) []byte { return encodeOutcome(&outcomes[i]) })
	p.tasks = append(p.tasks, task{steps: 1, step: func(now time.Duration, _ int) (int, string) {
		done := s.log.Import.AppendLater(now, none, s.encodeDone(now, round, read))
		s.Replay(done)
		return len(done.Data), ""
	}})
	s.outcomes, s.entries = nil, nil
	return p
}

// addLetters first gives each letter a number, and friends get those before any letter. So one that is lost with the
// disk comes back in its place. If it has to take a new number behind a letter that was accepted after it, it is
// given up, since it must not arrive after that.
func (p *plan) addLetters(letters []format1.Letter) {
	latest := map[identity.Name]format1.Position{} // of the letters that the outbox has
	for tag, l := range p.letters {
		if place := format1.ReadPosition(wire.NewReader(p.origins[tag])); place.Compare(latest[l.to]) > 0 {
			latest[l.to] = place
		}
	}
	var wanted []*format1.Letter
	var numbers []mark.Mark
	last, renumbered := map[identity.Name]mark.Mark{}, map[identity.Name]bool{}
	for i := range letters {
		l, tag := &letters[i], tagOf(letters[i].ID)
		number := p.reserved[tag]
		if p.sent(tag) {
			last[l.To] = mark.Max(last[l.To], p.letters[tag].number)
			continue
		}
		if renumbered[l.To] || !last[l.To].Less(number) {
			at, wrote := p.wroteTo[l.To]
			l.GivenUp = l.GivenUp || l.Place.Compare(latest[l.To]) < 0 || wrote && (at.IsZero() || !l.Accepted.After(at))
			number, renumbered[l.To] = none, true
		}
		wanted, numbers, last[l.To] = append(wanted, l), append(numbers, number), mark.Max(last[l.To], number)
	}
	p.tasks = append(p.tasks, task{steps: len(wanted), step: func(now time.Duration, i int) (int, string) {
		if !numbers[i].None() {
			return 0, ""
		}
		data := inRound(p.round, encodePlace(wanted[i]))
		if !p.log.Import.OwnRoom(len(data)) {
			return 0, noRoom
		}
		p.log.Append(now, data)
		numbers[i] = p.log.Import.Reserve(now)
		return len(data), ""
	}}, task{steps: len(wanted), step: func(now time.Duration, i int) (int, string) {
		l := wanted[i]
		offer := mail.Offer{To: l.To, Body: l.Body.Read(), Deadline: l.Lifetime, Urgent: l.Urgent}
		size := len(offer.Body) + 2*maillog.RecordOverhead
		switch {
		case offer.Body == nil:
			return 0, unreadable
		case !p.log.Import.OwnRoom(size):
			return 0, noRoom
		}
		outbox.Import(now, p.log, outbox.Imported{
			Offer: offer, Number: numbers[i], Tag: tagOf(l.ID), Age: l.Age + now - p.began, Cancelled: l.GivenUp,
			NeverLeft: l.NeverLeft() && !p.log.Import.CaughtUp(), // or it may have left from a log that is lost
		})
		return size, ""
	}})
}

// add plans records that are written unless the log has them. Encode returns nil if it fails.
func (p *plan) add(count int, encode func(i int) []byte) {
	p.tasks = append(p.tasks, task{steps: count, step: func(now time.Duration, i int) (int, string) {
		switch data := encode(i); {
		case data == nil:
			return 0, unreadable
		case p.written[sha256.Sum256(data)]:
			return 0, ""
		case !p.log.Import.OwnRoom(len(data)):
			return 0, noRoom
		default:
			return len(p.log.Import.AppendLater(now, none, inRound(p.round, data)).Data), ""
		}
	}})
}

// advance takes steps until about that many bytes are appended.
func (p *plan) advance(now time.Duration, bytes int) (trouble string) {
	for bytes > 0 && len(p.tasks) > 0 {
		t := &p.tasks[0]
		if t.next == t.steps {
			*t, p.tasks = task{}, p.tasks[1:]
			continue
		}
		size, trouble := t.step(now, t.next)
		if trouble != "" {
			return trouble
		}
		bytes, t.next = bytes-size, t.next+1
	}
	return ""
}

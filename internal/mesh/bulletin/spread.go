package bulletin

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A message's first byte. Others are of later versions, and are skipped.
const (
	kindDigests  = iota // for each sender: its ID, and a digest of all that is held of it
	kindList            // a permit, whether the friend's list is wanted, and each bulletin's number and age
	kindBulletin        // its sender's ID, its age, and the bulletin
	kindEnds            // a sender's ID, and its ends; see ends.go
	kindAskSaved        // a sender's ID; see kept.go
	kindSaved           // that ID, and the sum of what is saved
	kindAskDate         // see date.go
	kindDate            // the time of day
)

// sessions have a bit for each friend, which the end of its session clears.
type sessions struct {
	wake                func(slot int)
	open                slots // have asked for a message
	greeted, heard      slots // have been sent digests; have sent theirs, and so know of bulletins and can date an age
	askedDate, owedDate slots
	busy                slots // one message is on its way at a time, so they arrive in order
}

func (s *sessions) wakeAll() {
	for rest := uint64(s.open); rest != 0; rest &= rest - 1 {
		s.wake(bits.TrailingZeros64(rest))
	}
}

// A comparison is what a node knows of its friends, for one sender.
type comparison struct {
	known    slots // the entries say what these are owed
	compared slots // were known in an earlier session
	asked    slots
	owesList slots
	highest  uint64 // number on a friend's list
	// Keys that ignore the rate get no further than their own friends. A link passes twice the rate, to catch up.
	passed map[lane]relay.Bucket
}

// A lane has its own rate, so that no withdrawal waits for the turn of a bulletin.
type lane struct {
	slot        int
	withdrawals bool
}

// burst is the most that a sender which keeps the rate can be owed at once. Besides those that a friend missed, it may
// withdraw all that it has.
func (l lane) burst() int {
	if l.withdrawals {
		return 2*Kept + Burst
	}
	return Kept + Burst
}

// digest is 0, which matches nothing, while friends should compare ages.
func (s *sender) digest(now time.Duration) uint64 {
	state := s.permit.Signature[:len(s.permit.Signature):len(s.permit.Signature)]
	for _, e := range s.entries {
		if !e.age(now).sure {
			return 0
		}
		state = wire.AppendBool(binary.BigEndian.AppendUint64(state, e.number), e.inForce(now))
	}
	return hash(state)
}

// Next implements [relay.Spreader].
func (b *Board) Next(now time.Duration, slot int) (message []byte, again time.Duration) {
	if b.open.set(slot, true); len(b.senders) == 0 && !b.heard.has(slot) || b.busy.has(slot) {
		return nil, wire.Never
	}
	message, again = b.next(now, slot)
	b.busy.set(slot, message != nil)
	return message, again
}

func (b *Board) next(now time.Duration, slot int) (message []byte, again time.Duration) {
	again = wire.Never
	if !b.greeted.has(slot) {
		b.greeted.set(slot, true)
		message = []byte{kindDigests}
		for _, s := range b.senders {
			message = binary.BigEndian.AppendUint64(wire.AppendID(message, s.id), s.digest(now))
		}
		if b.Run != 0 {
			message = binary.BigEndian.AppendUint64(wire.AppendID(message, runID), b.Run)
		}
		return message, again
	}
	if !b.heard.has(slot) {
		return nil, again
	}
	for _, s := range b.senders {
		if asks := !(s.known | s.asked).has(slot); asks || s.owesList.has(slot) {
			s.asked.set(slot, true)
			s.owesList.set(slot, false)
			return s.list(now, asks), again
		}
	}
	for _, inForce := range []bool{true, false} {
		for _, s := range b.senders {
			if !b.maySend(s) {
				continue
			}
			message, wait := s.nextBulletin(now, slot, inForce, b.lastToPass(s))
			if message != nil {
				return message, wire.Never
			} else if wait > 0 {
				again = min(again, now+wait)
			}
		}
	}
	if message = b.nextOnKeeping(slot); message != nil {
		return message, again
	}
	return b.nextOnDates(now, slot), again
}

func (s *sender) list(now time.Duration, asks bool) []byte {
	message := wire.AppendBool(s.permit.Append([]byte{kindList}), asks)
	for _, e := range s.entries {
		message = e.age(now).append(binary.BigEndian.AppendUint64(message, e.number))
	}
	return message
}

func (s *sender) nextBulletin(now time.Duration, slot int, inForce bool, last uint64) (message []byte, wait time.Duration) {
	for _, e := range s.entries {
		if !(s.known & e.owed).has(slot) || e.inForce(now) != inForce || e.number > last {
			continue
		}
		its := lane{slot, e.withdraws()}
		passed := s.passed[its]
		if due := passed.Take(now, 1, its.burst(), Gap/2); due > 0 {
			wait = min(cmp.Or(wait, due), due)
			continue
		}
		if message := s.endsBefore(e, slot, last); message != nil {
			return message, 0
		}
		if s.passed == nil {
			s.passed = map[lane]relay.Bucket{}
		}
		s.passed[its] = passed
		e.owed.set(slot, false)
		return e.append(e.age(now).append(wire.AppendID([]byte{kindBulletin}, s.id))), 0
	}
	return nil, wait
}

// Hear implements [relay.Spreader].
func (b *Board) Hear(now, ago time.Duration, slot int, in *wire.Reader) error {
	defer b.wake(slot)
	switch kind := in.Byte(); {
	case in.Err() != nil:
	case kind == kindDigests && !b.heard.has(slot):
		b.heard.set(slot, true)
		b.beginArrival(now)
		for in.Len() > 0 {
			id, digest := in.ID(), in.Uint64()
			if id == runID && in.Len() == 0 && in.Err() == nil {
				b.meet(slot, digest)
			} else if s := b.find(id); s != nil && digest != 0 && digest == s.digest(now) {
				s.known.set(slot, true)
				for _, e := range s.entries {
					e.owed.set(slot, false)
					delete(b.arrival.lists, id)
				}
			} else if (s == nil || len(s.entries) == 0 || s.known == 0) && b.arrival.hasPlace(now) {
				b.arrival.lists[id] = true
			}
		}
	case kind == kindList:
		return b.hearList(now, ago, slot, in)
	case kind == kindEnds:
		b.hearEnds(in)
	case kind == kindAskSaved:
		b.hearAskSaved(slot, in)
	case kind == kindSaved:
		b.hearSaved(in)
	case kind == kindAskDate:
		b.owedDate.set(slot, true)
	case kind == kindDate:
		b.hearDate(now, ago, in)
	case kind == kindBulletin:
		if s, a, news := b.find(in.ID()), readAge(in, ago), readBulletin(in); s != nil && in.Err() == nil {
			b.arrival.came(slot, numbered{s.id, news.number})
			a.run = b.runs[slot]
			if e := b.take(now, s, news, a); e != nil {
				e.owed.set(slot, false)
			}
		}
	}
	return in.Err()
}

func (b *Board) hearList(now, ago time.Duration, slot int, in *wire.Reader) error {
	permit, asks, ages := identity.ReadPermit(in), in.Bool(), map[uint64]age{}
	for in.Len() > 0 {
		number := in.Uint64()
		ages[number] = readAge(in, ago)
	}
	if in.Err() != nil {
		return in.Err()
	}
	if err := b.Permit(now, permit); err != nil {
		return err
	}
	s := b.find(permit.Name.ID())
	if delete(b.arrival.lists, s.id); s.permit != permit { // the friend is sent the later one, and then asks again
		return nil
	}
	for _, e := range s.entries {
		a, has := ages[e.number]
		if a.witnessed, a.run = b.witnessed[slot], b.runs[slot]; has {
			b.mend(now, s, e, a)
		}
		if has || !s.known.has(slot) { // else it may be on its way
			e.owed.set(slot, !has)
		}
	}
	for number := range ages {
		later := len(s.entries) == 0 || s.entries[len(s.entries)-1].number < number
		if later && b.maySend(s) && b.arrival.hasPlace(now) {
			b.arrival.await(slot, numbered{s.id, number})
		}
		s.highest = max(s.highest, number)
	}
	if s.known.set(slot, true); asks {
		s.owesList.set(slot, true)
	}
	return nil
}

// Acknowledged implements [relay.Spreader].
func (b *Board) Acknowledged(slot int) {
	b.busy.set(slot, false)
	b.wake(slot)
}

// Closed implements [relay.Spreader].
func (b *Board) Closed(slot int) {
	b.open.set(slot, false)
	b.witnessed[slot], b.runs[slot] = 0, 0
	b.greeted.set(slot, false)
	b.heard.set(slot, false)
	b.busy.set(slot, false)
	b.askedDate.set(slot, false)
	b.owedDate.set(slot, false)
	for _, s := range b.senders {
		s.compared |= s.known
		s.known.set(slot, false)
		s.asked.set(slot, false)
		s.owesList.set(slot, false)
		s.warned.set(slot, false)
		s.asking.set(slot, false)
		s.toTell.set(slot, false)
		delete(s.passed, lane{slot, false})
		delete(s.passed, lane{slot, true})
	}
}

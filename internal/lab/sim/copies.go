package sim

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// This file reads the disks, so that the judge need not guess where copies were.

// checkedOffers is about how many of a scenario's offers have their copies counted. Each takes a pass over the disks.
const checkedOffers = 16

// A ledger follows the records of a node that will lose its disk in the scenario.
type ledger struct {
	writes []written // in order of time
	known  map[mark.Mark]bool
	void   map[*byte]bool // what friends had on their disks when they were given up, or dropped the node
}

type written struct {
	mark.Mark
	at     time.Duration
	lostBy uint64 // a bit for each port whose friend had it, and lost it
}

// A holding says which disks have a record.
type holding struct {
	own     bool
	friends uint64 // by port
}

func (p *play) openLedgers() {
	for _, f := range p.Faults {
		if f.Action.LosesDisk() {
			p.net.stations[f.Target].ledger = &ledger{known: map[mark.Mark]bool{}, void: map[*byte]bool{}}
		}
	}
}

// noteWrite takes the time at which each record is first written. A trim or a catch-up writes it again.
func (s *station) noteWrite(log string, write disk.Write) {
	if s.ledger == nil || log != disk.Own {
		return
	}
	for _, onDisk := range write.Append {
		for _, r := range maillog.Inspect(s.self.Keys, true, onDisk) {
			if l := s.ledger; !l.known[r.Mark] {
				l.known[r.Mark], l.writes = true, append(l.writes, written{Mark: r.Mark, at: s.net.play.now(s)})
			}
		}
	}
}

// recordsOf yields the disk records that a station has of an owner's log, the latest first. What a friend was told to
// drop may still be on its disk, but is no copy.
func (s *station) recordsOf(owner *station) iter.Seq[[]byte] {
	if s != owner {
		return keeper.Inspect(s, owner.name)
	}
	return func(yield func([]byte) bool) {
		for first, next := s.Span(disk.Own); next > first; next-- {
			if onDisk := s.Read(disk.Own, next-1); onDisk != nil && !yield(onDisk) {
				return
			}
		}
	}
}

func (s *station) holdings() map[mark.Mark]holding {
	all := map[mark.Mark]holding{}
	for onDisk := range s.recordsOf(s) {
		for _, r := range maillog.Inspect(s.self.Keys, true, onDisk) {
			all[r.Mark] = holding{own: true}
		}
	}
	for i, p := range s.ports {
		for onDisk := range p.peer.recordsOf(s) {
			if s.ledger.void[&onDisk[0]] {
				continue
			}
			for _, r := range maillog.Inspect(s.self.Keys, false, onDisk) {
				all[r.Mark] = holding{all[r.Mark].own, all[r.Mark].friends | 1<<i}
			}
		}
	}
	return all
}

// strikeDisk plays a fault that takes a disk or gives a friend up, and records what it took the last copy of.
func (p *play) strikeDisk(s *station, f scenario.Fault) {
	owners := []*station{s}
	for _, port := range s.ports {
		owners = append(owners, port.peer)
	}
	p.recordErasures(f.At, owners, func() {
		if p.net.strikeNode(s, f); f.Action == scenario.GiveUp {
			s.voidCopiesAt(p.net.stations[p.Links[f.Link].Other(s.index)])
		}
	})
}

// unfriend is the same for a node that takes a friend off its settings, and so erases that one's copies.
func (p *play) unfriend(f scenario.Fault) {
	l := p.net.links[f.Target]
	p.recordErasures(f.At, slices.Clone(l.ends[:]), func() {
		for side, s := range l.ends {
			if f.Way.From(side) {
				l.ends[1-side].voidCopiesAt(s)
			}
		}
		p.net.strikeLink(l, f)
	})
}

func (s *station) voidCopiesAt(friend *station) {
	if s.ledger != nil {
		for onDisk := range friend.recordsOf(s) {
			s.ledger.void[&onDisk[0]] = true
		}
	}
}

func (p *play) recordErasures(at time.Duration, owners []*station, strike func()) {
	owners = slices.DeleteFunc(owners, func(o *station) bool { return o.ledger == nil })
	before := make([]map[mark.Mark]holding, len(owners))
	for i, o := range owners {
		before[i] = o.holdings()
	}
	strike()
	for i, o := range owners {
		p.erasures = append(p.erasures, o.ledger.erasures(o.index, at, before[i], o.holdings())...)
	}
}

// erasures lists the stretches of the log that are on no disk, if a fault has taken a last copy. Records that were
// trimmed away earlier count too, even if an old disk brings them back, since what replaced them may be among the erased.
func (l *ledger) erasures(node int, at time.Duration, before, after map[mark.Mark]holding) (list []history.Erasure) {
	end := 0
	for i := range l.writes {
		w := &l.writes[i]
		was, is := before[w.Mark], after[w.Mark]
		if w.lostBy |= was.friends &^ is.friends; was != (holding{}) && is == (holding{}) {
			end = i + 1
		}
	}
	running := false
	for _, w := range l.writes[:end] {
		gone, copies := before[w.Mark] == holding{} || after[w.Mark] == holding{}, bits.OnesCount64(w.lostBy)
		if last := len(list) - 1; gone && running && list[last].Copies == copies {
			list[last].Last = w.at
		} else if gone {
			list = append(list, history.Erasure{Node: node, At: at, First: w.at, Last: w.at, Copies: copies})
		}
		running = gone
	}
	return list
}

// countCopies holds a first 202 against the disks that have the body. It skips an offer if the node has already dropped
// that, or if a disk was lost meanwhile. Once a letter is taken or has failed, its outcome is what needs the copies.
func (p *play) countCopies(s *station, o history.Offer) {
	const telling = 12 // bytes of a body that no other record has by chance
	if !p.net.options.CountCopies || o.Answered-o.At >= p.Traffic[o.Row].Deadline ||
		o.Row%(1+len(p.Traffic)/checkedOffers) != 0 || p.Traffic[o.Row].Bytes < telling ||
		slices.ContainsFunc(p.Faults[:p.fault], func(f scenario.Fault) bool {
			return f.At >= o.At && (f.Action.LosesDisk() || f.Action == scenario.Unfriend)
		}) {
		return
	}
	body := p.Body(o.Row)
	has := func(holder, owner *station) bool {
		for onDisk := range holder.recordsOf(owner) {
			if slices.ContainsFunc(maillog.Inspect(owner.self.Keys, holder == owner, onDisk), func(r maillog.Record) bool { return bytes.Contains(r.Data, body) }) {
				return true
			}
		}
		return false
	}
	if to := p.net.stations[p.Traffic[o.Row].To]; p.read[o.ID] || !has(s, s) || to != s && has(to, to) {
		return
	}
	missing := o.Copies - 1
	for _, port := range s.ports {
		if missing > 0 && has(port.peer, s) {
			missing--
		}
	}
	if p.copiesCounted++; missing > 0 {
		p.falseCopies = append(p.falseCopies, o.Row)
	}
}

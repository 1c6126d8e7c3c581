package inbox

import (
	"slices"
	"sort"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// An entry can turn up after its reader has gone on without it. It must then be dropped or come out of order, so it comes,
// and is marked as recovered. That is decided for each reader, and only if the log cannot rule out that this reader has
// had a later letter of the same sender, or the same one. journal/recovered-mail.md has the cases.

// A displaced entry was missing while its sender's later letters were taken, or its own letter again.
type displaced struct {
	by        []feed.Item // the first such letter of each stretch
	forgotten bool        // there may have been others, which were acknowledged and settled
}

// A stretch is a part of the log whose verdicts each knew of those before them. So one sender's are in order there.
type stretch struct {
	term, keptIn mark.Term
	branch       uint64
}

func (in *Inbox) stretchOf(v *verdict) stretch {
	m := maillog.MarkOf(v.Key)
	keptIn, _ := in.log.Past.Late(m)
	return stretch{m.Term, keptIn, v.Key.Place - m.Place}
}

// spliced reports whether a verdict turned up after the log had gone on without it.
func (in *Inbox) spliced(v *verdict) bool {
	m := maillog.MarkOf(v.Key)
	keptIn, _ := in.log.Past.Late(m)
	return keptIn != 0 || slices.ContainsFunc(in.log.Past.Forks(), func(f maillog.Fork) bool { return f.Lost(m) })
}

// turnOf orders one sender's letters. The node's own numbers are only places, which two branches of a fork both have.
func (in *Inbox) turnOf(v *verdict) mark.Mark {
	if v.from.name == in.Name {
		return v.Key
	}
	return v.number.Mark
}

// findDisplaced takes all verdicts, in the order of their keys.
func (in *Inbox) findDisplaced(all []*verdict) {
	if !in.log.Past.HasCaughtUp() {
		return
	}
	taken := map[*source][]*verdict{}
	for _, v := range all {
		if !v.refused {
			taken[v.from] = append(taken[v.from], v)
		}
	}
	in.displaced = map[*verdict]displaced{}
	for _, list := range taken {
		in.findDisplacedOfOne(list)
	}
}

func (in *Inbox) findDisplacedOfOne(taken []*verdict) {
	stretches := map[stretch][]*verdict{}
	for _, v := range taken {
		at := in.stretchOf(v)
		stretches[at] = append(stretches[at], v)
	}
	highest := none
	for _, v := range taken {
		own, spliced := in.stretchOf(v), in.spliced(v)
		if highest = mark.Max(highest, in.turnOf(v)); !v.unread || !spliced && highest == in.turnOf(v) {
			continue
		}
		d := displaced{forgotten: spliced && v.number.Less(v.from.oldest) && in.log.Past.WentOnWithout(v.Key)}
		for at, list := range stretches {
			if later := in.firstFrom(v, list); later != nil && at != own && !at.cameAfter(own) && !in.log.Past.Carried(at.term, v.Key) {
				d.by = append(d.by, later.Item)
			}
		}
		if d.by != nil || d.forgotten {
			in.displaced[v] = d
		}
	}
}

// cameAfter reports whether a stretch was begun only once a late one was back. No reader has had it without that one.
func (s stretch) cameAfter(late stretch) bool {
	return late.keptIn != 0 && s.keptIn == 0 && late.keptIn <= s.term
}

// firstFrom returns the first verdict of a stretch that is on the same letter as v or a later one, or nil.
func (in *Inbox) firstFrom(v *verdict, list []*verdict) *verdict {
	if in.renumbered(v, list[0]) {
		return list[0]
	}
	i := sort.Search(len(list), func(i int) bool { return !in.turnOf(list[i]).Less(in.turnOf(v)) })
	if i == len(list) || in.renumbered(list[i], v) {
		return nil
	}
	return list[i]
}

// renumbered reports whether the second letter is the later one though its number is no higher. Only a sender that has gone back
// to an image uses a term's numbers again, in another boot. A destination that has lost the first letter does not notice that.
func (in *Inbox) renumbered(first, second *verdict) bool {
	a, b := first.number.Mark, second.number.Mark
	_, unplaced := in.log.Past.Late(maillog.MarkOf(first.Key))
	sameLetter := !second.Alias.None() || first.tag.Keyed() && first.tag == second.tag
	return first.from.name != in.Name && a.Term == b.Term && a.Boot != b.Boot && b.Place <= a.Place &&
		first.Key.Term < second.Key.Term && !unplaced && !sameLetter
}

// recovered reports whether a reader may have had an entry's letter already, or a later one of its sender. Only a
// cursor from before the last catch-up shows what a reader had while the entry was missing. Any other may have had all.
func (in *Inbox) recovered(v *verdict, brought, reader, acked *feed.Trail) bool {
	if !in.log.Past.HasCaughtUp() {
		return false
	}
	d := in.displaced[v]
	had := func(later feed.Item) bool {
		return !brought.Predates(in.log) || reader.Passed(in.log, &later) || acked.Passed(in.log, &later)
	}
	return slices.ContainsFunc(d.by, had) || d.forgotten && v.Key.Less(mark.Max(acked.Ceiling(), in.goneTo)) ||
		!reader.KnownFrom(in.log, v.Key) || !acked.KnownFrom(in.log, v.Key) || reader.MayHaveOutrun(in.log, v.Key)
}

// isOfThisBoot reports whether a letter was written since the node started, and has not been missing. Whatever a reader
// had in an earlier boot is then older, even if that was in a later term which the log has lost.
func (in *Inbox) isOfThisBoot(now time.Duration, v *verdict, m *mail.Message) bool {
	_, displaced := in.displaced[v]
	return v.Key.Boot == in.log.Boot() && m.Age < in.log.Uptime(now) && m.AgeIs != wire.AtLeast && !displaced && !in.spliced(v)
}

// straddles reports whether an entry's letter may be older than the last catch-up. If all records of this term
// are lost, a disk from before it may still have the letter.
func (in *Inbox) straddles(now time.Duration, v *verdict, m *mail.Message) bool {
	return in.log.Past.HasCaughtUp() && (v.Key.Term < in.log.Term() || m.Age >= in.log.Age(now) || m.AgeIs == wire.AtLeast)
}

// named reports whether a cursor names a message, and otherwise adds it. A recovered one drops no name, as that may be of
// the very next entry.
func (in *Inbox) named(names *feed.Names, m *mail.Message) bool {
	name := feed.NameOf(in.log, m.ID)
	if names.Has(name) {
		return true
	}
	if m.Recovered {
		names.AddIfRoom(in.log, name)
	} else {
		names.Add(in.log, name)
	}
	return false
}

package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

// One home is enough to be found by, and whole districts register at once. So a node writes to one home at a time,
// hurries only until one has its record, and pauses after an answer that was late.
const (
	// Retries double from the first wait to the last.
	firstRegisterWait = 2 * time.Second
	lastRegisterWait  = 8 * time.Second
	lastSpareWait     = 20 * time.Second // once the node can be found
	triesInARow       = 2                // at one home
	// The pause grows as the square of the lateness, so that a thin cut is left to those who can't be found yet.
	longestPause      = 4 * time.Second
	longestSparePause = 3 * time.Minute
	// A spare home that has no record gets one within this time.
	spareLeisure = 3 * time.Minute
	// A node that can be found is settled once all of its homes have its record, or after this long.
	fillingTime = 10 * time.Second
	// A full shelf drops records unannounced, so they are registered again at about this interval.
	refreshEvery = time.Hour
	// Former homes are remembered, so that nothing need be sent when a partition heals.
	homesRemembered = 3 * allHomes
)

// A registration is what one home has been told.
type registration struct {
	home wire.ID
	// Of the record that it has confirmed:
	version, era uint64
	anchors      relay.Anchors

	added  bool          // it became a home later, and so holds no record of this node's that could mislead
	since  time.Duration // when it first fell behind
	chance float64       // from 0 to 1, and spreads the nodes' writing over time
	tries  int
	sentAt time.Duration // the first of those
}

type registrar struct {
	era         uint64
	record      Record
	encoded     []byte
	least       uint64 // the next version must be above this
	homes       []registration
	refreshAt   time.Duration
	nextAt      time.Duration // no record is sent before this
	sparesAt    time.Duration // and none to a spare home before this
	wait        time.Duration // for the last one's answer
	last        wire.ID       // the home that it went to
	lastVersion uint64        // and its version
	findableAt  time.Duration // when a home first had the record, or 0
	settled     bool
}

// SetEra says what to publish as this node's era. Until then the node has no record.
func (d *Directory) SetEra(now time.Duration, era uint64) {
	if era != d.registrar.era {
		d.registrar.era = era
		d.reviewSoon(now)
	}
}

// CountFrom starts this boot's versions at the time of day, which is most likely above those of earlier boots.
// If it is not, a home says so, at the cost of a round trip.
func (d *Directory) CountFrom(wall time.Time) { d.registrar.least = uint64(max(0, wall.Unix())) }

// ownRecord returns this node's encoded record, signing a new version if need be. It is nil until the era is known.
func (d *Directory) ownRecord() []byte {
	g := &d.registrar
	if g.era != 0 && (g.record.Era != g.era || g.record.Anchors != d.Anchors() || g.record.Version <= g.least) {
		g.record = Record{Certificate: d.self.Certificate, Anchors: d.Anchors(), Era: g.era, Version: max(g.record.Version, g.least) + 1}
		g.encoded = g.record.signed(d.self.Keys)
	}
	return g.encoded
}

// serves reports whether the record that a home has confirmed still leads to this node.
func (g *registrar) serves(h *registration) bool {
	return h.era == g.era && slices.ContainsFunc(h.anchors.List(), func(id wire.ID) bool { return slices.Contains(g.record.Anchors.List(), id) })
}

// leisure is the most time that a home may stay behind. Half of it always passes, so that changes merge, and a
// landmark that is only gone for a moment causes nothing.
func (d *Directory) leisure(h *registration, spare, findable bool) time.Duration {
	switch serves := d.registrar.serves(h); {
	case spare && serves:
		return 20 * time.Minute
	case spare && (h.added || h.version == 0 && d.election.restarted):
		return spareLeisure
	case serves:
		return 20 * time.Second
	case h.added && findable, spare && h.version != 0:
		return 6 * time.Second
	case h.added:
		return 1500 * time.Millisecond
	}
	return 0
}

// listHomes returns the registrations at this node's present homes: the nearest first, and the spare ones last.
func (d *Directory) listHomes(now time.Duration) []registration {
	g := &d.registrar
	main, spare := d.nearestHomes(d.id)
	added := len(g.homes) > 0
	for _, home := range slices.Concat(main, spare) {
		var h registration
		if i := slices.IndexFunc(g.homes, func(h registration) bool { return h.home == home }); i >= 0 {
			h = g.homes[i]
			g.homes = slices.Delete(g.homes, i, i+1)
		} else {
			h = registration{home: home, added: added, chance: d.random.Float64()}
		}
		if h.version != g.record.Version && h.since == 0 {
			h.since = now
		}
		g.homes = append(g.homes, h) // the present homes go last, and the first are forgotten
	}
	g.homes = slices.Delete(g.homes, 0, max(0, len(g.homes)-homesRemembered))
	return g.homes[len(g.homes)-len(main)-len(spare):]
}

// register keeps this node's record at its homes, and returns when to look again.
func (d *Directory) register(now time.Duration) time.Duration {
	g := &d.registrar
	g.settled = false
	if d.Anchors() == (relay.Anchors{}) || d.ownRecord() == nil {
		return wire.Never
	}
	if g.refreshAt <= now {
		g.homes, g.refreshAt = nil, now+refreshEvery+d.jitter(refreshEvery)
	}
	list, longestWait := d.listHomes(now), lastSpareWait
	main := list[:min(len(list), homes)]
	findable := slices.ContainsFunc(main, func(h registration) bool { return g.serves(&h) })
	if !findable {
		// No pause is worth it now, and no wait for an answer from a landmark that is no longer a home.
		if g.findableAt != 0 || !slices.ContainsFunc(main, func(h registration) bool { return h.home == g.last }) ||
			g.lastVersion != g.record.Version && d.small() {
			g.nextAt, g.wait = min(g.nextAt, now), 0
		}
		list, longestWait, g.findableAt = main, lastRegisterWait, 0
	} else if g.findableAt == 0 {
		g.findableAt = now
	}

	var next *registration
	again := g.refreshAt
	for i := range list {
		h := &list[i]
		if h.version == g.record.Version {
			continue
		}
		at := h.since + time.Duration((1+h.chance)/2*float64(d.leisure(h, i >= homes, findable)))
		if i >= homes {
			at = max(at, g.sparesAt)
		}
		if at > now {
			again = min(again, at)
		} else if next == nil || h.tries/triesInARow < next.tries/triesInARow {
			next = h
		}
	}
	if g.settled = findable && (next == nil && g.sparesAt <= now || now >= g.findableAt+fillingTime); findable && !g.settled {
		again = min(again, g.findableAt+fillingTime)
		if g.sparesAt > now {
			again = min(again, g.sparesAt)
		}
	}
	if next == nil {
		return again
	}
	if g.nextAt <= now {
		d.writeHome(now, next)
		if !findable && d.small() { // a sender may be waiting at any of them
			for i := range main {
				if h := &main[i]; h != next {
					d.writeHome(now, h)
				}
			}
		}
		g.last, g.lastVersion, g.wait = next.home, g.record.Version, min(max(2*g.wait, firstRegisterWait), longestWait)
		g.nextAt = now + d.roundTrip(next.home) + d.slowness(now) + g.wait + d.jitter(g.wait/2)
	}
	return min(again, g.nextAt)
}

func (d *Directory) writeHome(now time.Duration, h *registration) {
	d.send(now, relay.Address{ID: h.home}, message{verb: verbRegister, record: d.registrar.encoded})
	if h.tries++; h.tries == 1 {
		h.sentAt = now
	}
}

func (d *Directory) hearRegistered(now time.Duration, m message) bool {
	g := &d.registrar
	i := slices.IndexFunc(g.homes, func(h registration) bool { return h.home == m.subject })
	if i < 0 || m.version != g.record.Version || g.homes[i].tries == 0 {
		return true
	}
	d.reviewSoon(now)
	h := &g.homes[i]
	g.nextAt, g.wait, h.tries = now, 0, 0
	if len(m.record) == 0 {
		late := max(0, now-h.sentAt-d.roundTrip(h.home)).Seconds()
		pause := time.Duration(min(late*(1+late), longestSparePause.Seconds()) * float64(time.Second))
		g.nextAt, g.sparesAt = now+min(pause, longestPause), max(g.sparesAt, now+pause)
		*h = registration{home: h.home, version: m.version, era: g.record.Era, anchors: g.record.Anchors, chance: h.chance}
		return true
	}
	// The home holds a record from before a restart. Only this node's own signature can make it skip versions.
	old, err := parseRecord(m.record)
	if err != nil || old.Certificate != d.self.Certificate || !old.genuine(d.self.Authority) {
		return false
	}
	g.least = max(g.least, old.Version)
	return true
}

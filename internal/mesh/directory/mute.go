package directory

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A landmark's field proves only that somebody holds it. One that is faulty or made up may be the nearest, and serve
// nobody. So a node turns to others, but only where nothing else explains the silence: further landmarks take wider
// fields and longer ways, which would add to an overload.
const (
	// A landmark is mute once it has ignored this many hellos, or packets of news, in a row.
	muteAfter = 4
	// An anchor also has this long. That doubles whenever one turns out to have been only slow.
	mutePatience  = 10 * time.Second
	mostDoublings = 4
	muteMemory    = reconfirmEvery
	mostMute      = 64
	// So many are no accident.
	manyMute = 3 * relay.MaxAnchors

	// A way that is shorter than the longest cable has no link that takes seconds.
	promptWithin = 32 * field.Neper

	// That is a lag of 4 ms, from which adverts are spared too.
	firstSlowness = 40 * time.Millisecond

	// One in this many questions about a name goes to a landmark that is no anchor, and to these few in turn.
	furtherEvery     = 4
	furtherLandmarks = 8
)

// A silence is the hellos that an anchor has neither confirmed nor been too far for.
type silence struct {
	hellos int
	since  time.Duration
}

// mutes are the landmarks that a node passes over as anchors.
type mutes struct {
	until     map[wire.ID]time.Duration
	doublings int
}

// noteHello counts a hello against an anchor until it answers, unless it has reason to take seconds.
func (a *anchoring) noteHello(now time.Duration, c *anchor) {
	if c.silence.hellos == 0 || a.distance(c.id) >= promptWithin || !a.clearWay(now, c.id) {
		c.silence = silence{since: now}
	}
	c.silence.hellos++
}

// passOverMutes gives up the anchors if all of them are mute, and there is another landmark to try.
func (a *anchoring) passOverMutes(now time.Duration) {
	m, chosen := &a.mutes, a.chosen
	maps.DeleteFunc(m.until, func(id wire.ID, until time.Duration) bool { return now >= until || !a.inReach(id) })
	mayAnswer := func(c anchor) bool {
		return a.inReach(c.id) && (c.silence.hellos <= muteAfter || now < c.silence.since+mutePatience<<m.doublings)
	}
	untried := func(id wire.ID) bool {
		return m.until[id] == 0 && !slices.ContainsFunc(chosen, func(c anchor) bool { return c.id == id })
	}
	if !slices.ContainsFunc(a.landmarks, func(id wire.ID) bool { return m.until[id] == 0 }) { // the others have gone
		m.until = nil
	}
	if slices.ContainsFunc(chosen, mayAnswer) || !slices.ContainsFunc(a.landmarks, untried) {
		return
	}
	for _, c := range chosen {
		if a.inReach(c.id) && m.until[c.id] == 0 && len(m.until) < mostMute {
			if m.until == nil {
				m.until = map[wire.ID]time.Duration{}
			}
			m.until[c.id] = now + muteMemory
		}
	}
}

// Hidden reports whether no anchor confirms this node, and made-up landmarks or fields are the likely cause.
func (d *Directory) Hidden() bool {
	a := &d.anchoring
	return !slices.ContainsFunc(a.chosen, func(c anchor) bool { return c.confirmed }) && (len(a.mutes.until) >= manyMute || d.relay.Fields.Swamped())
}

// pardon takes a yes from a landmark, and reports whether that had been passed over.
func (m *mutes) pardon(landmark wire.ID) bool {
	if m.until[landmark] == 0 {
		return false
	}
	delete(m.until, landmark)
	m.doublings = min(m.doublings+1, mostDoublings)
	return true
}

// furtherLandmark picks one of the next nearest holders, for a name that those near by do not find, or find in the wrong place.
func (a *anchoring) furtherLandmark(now time.Duration, name wire.ID, near []wire.ID, turn int) (id wire.ID, ok bool) {
	if a.address() == (relay.Anchors{}) { // its answer would have no way back
		return 0, false
	}
	others := slices.DeleteFunc(a.allHolders(a.groupOf(name)), func(id wire.ID) bool { return slices.Contains(near, id) })
	if len(others) == 0 {
		return 0, false
	}
	id = others[turn%min(len(others), furtherLandmarks)]
	return id, a.clearWay(now, id)
}

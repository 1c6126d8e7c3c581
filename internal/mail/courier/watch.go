package courier

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A peer that is off gets nothing, and is not looked up. The giver is a [post.Roster] of those, so the directory says when
// one is back. One that is listed and stays silent, as an earlier release does, is tried ever more seldom.
const (
	// A peer that is listed after this long with no hint has come back.
	newsAfter      = 20 * time.Second
	firstSilence   = 2 * time.Second
	longestSilence = 10 * time.Minute
)

type watched struct {
	id              wire.ID
	sleeping        bool
	silences        int // rounds of offers in vain
	sleptAt, hintAt time.Duration
	wakeAt          time.Duration
}

func (g *giver) search(id wire.ID) int {
	i, _ := slices.BinarySearchFunc(g.asleep, id, func(l *line, id wire.ID) int { return cmp.Compare(l.id, id) })
	return i
}

func (g *giver) sleep(now time.Duration, l *line) {
	l.sleeping, l.sleptAt, l.hintAt, l.wakeAt = true, now, now, wire.Never
	g.asleep = slices.Insert(g.asleep, g.search(l.id), l)
	g.Office.Watch(now, g)
}

func (g *giver) wake(l *line) {
	if !l.sleeping {
		return
	}
	l.sleeping, l.unanswered = false, min(l.unanswered, 1)
	if g.asleep = slices.DeleteFunc(g.asleep, func(other *line) bool { return other == l }); len(g.asleep) == 0 {
		g.Office.Unwatch(g)
	}
}

// waitsFor reports whether a peer has fallen silent.
func (g *giver) waitsFor(peer identity.Name) bool {
	return g.lines[peer] != nil && g.lines[peer].silences > 0
}

// found is for a peer that has been heard, or has a new way. It is offered its parcel within a second.
func (g *giver) found(now time.Duration, peer identity.Name) {
	if l := g.lines[peer]; l != nil {
		g.wake(l)
		l.unanswered = min(l.unanswered, 1)
		g.due.Hasten(l, now)
	}
}

// rouse is for a peer that only seems to be up. One that has gone off may do so for a minute.
func (g *giver) rouse(now time.Duration, peer identity.Name) {
	if l := g.lines[peer]; l != nil && l.sleeping {
		at := l.sleptAt + backoff(firstSilence, longestSilence, l.silences/3)
		if l.silences == 0 || now >= l.hintAt+newsAfter {
			at = now
		}
		l.hintAt, l.wakeAt = now, min(l.wakeAt, at)
		g.due.Hasten(l, l.wakeAt)
		g.Wake()
	}
}

func (g *giver) Next(from wire.ID) (wire.ID, bool) {
	if i := g.search(from); i < len(g.asleep) {
		return g.asleep[i].id, true
	}
	return 0, false
}

func (g *giver) SetListed(now time.Duration, id wire.ID, listed bool) {
	for i := g.search(id); listed && i < len(g.asleep) && g.asleep[i].id == id; i++ {
		g.rouse(now, g.asleep[i].peer)
	}
}

func (g *giver) Listed(wire.ID) bool { return false }

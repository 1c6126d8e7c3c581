package keeper

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// A card may be missing by mistake, or be removed while its node is broken, and the shelf may then be the last copy.
// So a former friend's shelf stays for 30 days, and is served to its owner's catch-ups. Only time in which this node runs
// counts, in watches that the label keeps, so no step of a clock erases anything.
const (
	watchLength = 6 * time.Hour
	watches     = 30 * 4

	// mostShelves is how many logs the store has for friends, present and former.
	mostShelves = 126
)

func (s *shelf) setRemoved(removed bool) {
	if removed != s.removed {
		s.removed, s.session, s.steady, s.watchEnd = removed, nil, false, 0
	}
}

// expired reports whether a former friend's shelf is to be erased. An owner on an earlier release cannot be told that
// its copy is old, so that goes once each has removed the other.
func (k *Keeper) expired(s *shelf) bool {
	return s.removed && (s.end == 0 || s.label.unlisted >= watches || k.notices.Revoked(s.owner) || s.label.left && s.label.format == 0)
}

// servesFormer is false for an owner that is open, which must find other keepers.
func (k *Keeper) servesFormer(s *shelf, f *Frame) bool {
	return !k.expired(s) && !s.outdated && (f.Kind != Ask || f.Behind)
}

// watch counts the time for which the owner is no friend, and returns when it is next needed.
func (s *shelf) watch(now time.Duration) (next time.Duration) {
	if s.writing != nil { // its end would replace the label
		return wire.Never
	}
	l := s.label
	l.left, s.left = l.left || s.left, false
	switch {
	case !s.removed:
		away := s.session == nil || s.session.behind || !s.session.used
		l.unlisted, l.lapsed, l.left = 0, l.lapsed && away, l.left && away
	case s.watchEnd == 0:
		l.lapsed, s.watchEnd = s.end > 0, now+watchLength
	case now >= s.watchEnd:
		l.unlisted, s.watchEnd = min(l.unlisted+1, watches), now+watchLength
	}
	if l.unlisted != s.label.unlisted || l.lapsed != s.label.lapsed || l.left != s.label.left {
		s.relabel(l)
		return now + 1
	}
	return cmp.Or(s.watchEnd, wire.Never)
}

// limitFormer ends the time of those that have been kept longest, if there are too many.
func (k *Keeper) limitFormer() {
	former := slices.DeleteFunc(slices.Clone(k.shelves), func(s *shelf) bool { return !s.removed || k.expired(s) })
	sorts.Stable(former, func(a, b *shelf) int { return cmp.Compare(a.label.unlisted, b.label.unlisted) })
	for _, s := range former[min(len(former), max(0, mostShelves-k.friends)):] {
		s.label.unlisted = watches
	}
}

package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// elderBytes is what a shared channel carries for each friend before the next in rank takes its turn.
const elderBytes = 4000

// elders counts the friends of lower rank, if all of this node's links share a radio channel. Word is too slow there for the
// usual turns, so every node would serve. But friends' ranks follow from their names, and need no word at all.
func (v *view) elders() (count int, turn time.Duration, shared bool) {
	for l := range v.relay.Links.All() {
		if !l.Shared() {
			return 0, 0, false
		}
		if shared, turn = true, turn+l.Airtime(elderBytes); l.ID < v.id {
			count++
		}
	}
	return count, turn, shared
}

// landmarkNearby reports whether one is within about two radio hops.
func (v *view) landmarkNearby() bool {
	return slices.ContainsFunc(v.landmarks, func(id wire.ID) bool { return v.distance(id) <= farAway })
}

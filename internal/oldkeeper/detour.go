package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// A way leads to a keeper: its own link, or a detour through another friend.
//
// All that a node sends or takes goes to each keeper, so one link would cap a node that has many. While that link is
// full, detours share the frames. No parcel depends on them: a frame that is slow to arrive goes again, directly.
type way struct {
	window, out int     // frames
	via         *friend // nil for the keeper's own link
	rest        time.Duration
	restUntil   time.Duration
}

// ways are those to one keeper.
type ways struct {
	direct    way
	fullUntil time.Duration
	detours   map[identity.Name]*way
}

func newWays() ways { return ways{direct: way{window: leastDirect}} }

// quickTrip is the longest that a frame and its report take on a way with room.
func (w *way) quickTrip(f *friend) time.Duration {
	if w.via == nil {
		return quickFrame + 2*f.cost
	}
	return quickFrame + 2*f.cost + 2*w.via.cost + ackDelay
}

// arrivedBy gives a way as many frames as it carries without a queue.
func (ws *ways) arrivedBy(now time.Duration, w *way, quick bool) {
	switch w.rest = 0; {
	case quick && w.out >= w.window:
		w.window = min(w.window+1, widestWay)
	case quick:
	case w.via == nil:
		w.window, ws.fullUntil = max(w.window-1, leastDirect), now+fullFor
	default:
		w.window = max(w.window-1, leastDetour)
	}
}

func (fd *feed) detouring() bool {
	for _, w := range fd.detours {
		if w.out > 0 {
			return true
		}
	}
	return false
}

// leads reports whether the other keeper has more need of the detours. A change is safe only once both have it.
func (s *Store) leads(fd *feed) bool {
	return slices.ContainsFunc(s.friends, func(other *friend) bool {
		return other.feed != nil && other.feed.detouring() && other.feed.sent()+leastLead < fd.sent()
	})
}

// sendDetours offers the frames that have never been sent to each other friend in turn.
func (s *Store) sendDetours(now time.Duration, f *friend, sh *shipment) {
	fd := f.feed
	if sh.reach >= sh.limit() || s.leads(fd) {
		return
	}
	for _, via := range s.friends {
		if via == f || !via.up {
			continue
		}
		w := fd.detours[via.name]
		if w == nil {
			if w = (&way{window: leastDetour, via: via}); fd.detours == nil {
				fd.detours = map[identity.Name]*way{}
			}
			fd.detours[via.name] = w
		}
		for now >= w.restUntil && w.out < w.window && sh.reach < sh.limit() && s.office.SendVia(now, via.name, f.name, s.frame(sh, sh.reach)) {
			sh.frames[sh.reach].start(now, w)
			sh.reach++
			s.due(now, now+2*w.quickTrip(f))
		}
	}
}

// recallDetours gives up on the frames that are overdue on a detour, and rests that for longer each time.
func (s *Store) recallDetours(now time.Duration, f *friend, sh *shipment) {
	for i := range sh.open() {
		fl := &sh.open()[i]
		w := fl.way
		if w == nil || w.via == nil || !s.due(now, fl.sentAt+2*w.quickTrip(f)) {
			continue
		}
		if fl.stop(); now >= w.restUntil {
			w.rest = min(max(2*w.rest, firstRest), longestRest)
			w.window, w.restUntil = max(w.window/2, leastDetour), now+w.rest
		}
	}
}

package link

import "time"

// A slow wire may be one channel for both directions, and nobody says so. It then takes one parcel at a time, or the answers
// would get no turn. But a wire that carries both ways at once would be idle for a third of its time that way, since each answer
// waits behind a parcel of the friend's. Such a wire shows itself: the two ends' packets take more time than has passed.
const twoWayWindows = 3

type twoWay struct {
	shown bool

	number     uint32 // of the parcel's packet that is being timed, or 0
	from, busy time.Duration
}

func (l *Link) timeOwnParcel(now time.Duration, size int) {
	if w := &l.session.twoWay; !w.shown && l.pacer.kbitPerS > 0 && l.slowWire() && (w.number == 0 || now > w.from+twoWayWindows*longestWindow+w.busy) {
		w.number, w.from, w.busy = l.session.sent, now, l.pacer.airtime(size+ipHeaders)
	}
}

// timeFriendsPacket takes one that has just arrived, and the newest number that it acknowledges.
func (l *Link) timeFriendsPacket(arrived time.Duration, size int, newest uint32) {
	w := &l.session.twoWay
	if w.number == 0 {
		return
	}
	if w.busy += min(l.pacer.airtime(size+ipHeaders), max(0, arrived-w.from)); newest >= w.number {
		w.shown, w.number = newest == w.number && w.busy > arrived-w.from, 0
	}
}

// slowWindow is for how long a slow wire's unanswered parcels may take it.
func (l *Link) slowWindow() time.Duration {
	if l.session.twoWay.shown && l.pacer.kbitPerS > 0 {
		return twoWayWindows * longestWindow
	}
	return longestWindow
}

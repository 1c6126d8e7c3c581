package inbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/flow"
	"harborline.example/voltmesh/internal/timers"
)

// A division shares out what the friends can copy. Senders don't know of each other, so each answer tells one its part.
type division struct {
	visitors  []*visit
	crowd     int // that the lasting shares were divided among
	weights   int // of the visits that have letters held
	measured  int // bytes a second that the copies got at the last stall, or 0
	stalledAt time.Duration
	served    time.Duration // the place from which a sender that has had no turn of late begins
}

// A turn is a visit's place among those with a letter to take. Places count bytes, up to the end of that letter.
type turn struct {
	timers.Timer
	visit *visit
	place time.Duration // which it keeps while there is no room
	end   time.Duration // of its last letter
}

const (
	firstPlace = -1 // of urgent mail
	nearWeight = 64 * flow.MostFar
	// Up to this many senders get equal shares. Among more, an equal share is too little for ordinary mail.
	throng = 100

	// A measured rate doubles this often, which leaves time for a stall to show. From a pause's it is gone within 30 s.
	easeGap      = 2 * stalledCopies
	mostMeasured = 8 << 20 // bytes a second
)

func (d *division) setFar(v *visit, far int) {
	d.weigh(v, -1)
	v.far = 1
	if len(d.visitors) > throng {
		v.far = max(1, far)
	}
	d.weigh(v, 1)
}

func (d *division) placeOf(v *visit, h *held) time.Duration {
	if v.hurried(h) {
		return firstPlace
	}
	v.turn.end = max(d.served, v.turn.end) + v.turnOf(len(h.entry.content))
	return v.turn.end
}

func (v *visit) turnOf(size int) time.Duration { return time.Duration((size + entryOverhead) * v.far) }

// serve lets newcomers begin the longest letter's turn earlier, as long as others wait. Many of those may end at about that place.
func (d *division) serve(v *visit, place time.Duration, othersWait bool) {
	if othersWait {
		place -= v.turnOf(mail.MaxBody)
	}
	d.served = max(d.served, place)
}

// weigh counts a visit into the weights or out of them, if it has letters held.
func (d *division) weigh(v *visit, sign int) {
	if v.bytes > 0 {
		d.weights += sign * (nearWeight / v.far)
	}
}

// charge counts bytes that are held for a visit.
func (in *Inbox) charge(v *visit, bytes int) {
	in.weigh(v, -1)
	v.bytes, in.heldBytes = v.bytes+bytes, in.heldBytes+bytes
	in.weigh(v, 1)
}

// welcome tells all senders when their number has doubled. Once this node is cut off it is too late.
func (in *Inbox) welcome(now time.Duration, v *visit) {
	v.place, in.visitors = len(in.visitors), append(in.visitors, v)
	crowd := flow.Crowd(len(in.visitors))
	if crowd <= in.crowd {
		return
	}
	in.crowd = crowd
	for _, other := range in.visitors[:v.place] {
		other.untold = true
		in.visits.Hasten(other, now)
	}
}

func (d *division) leave(v *visit) {
	last := len(d.visitors) - 1
	d.visitors[v.place], d.visitors[last].place = d.visitors[last], v.place
	d.visitors[last], d.visitors = nil, d.visitors[:last]
	d.crowd = min(d.crowd, flow.Crowd(2*len(d.visitors)))
	if last == 0 {
		d.measured = 0
	}
}

// noteStall measures links whose rates are not known, by Little's law. A small backlog shows only that a friend is slow
// to answer.
func (d *division) noteStall(now time.Duration, bytes int, wait time.Duration) {
	if bytes >= mail.MaxBody && wait >= stalledCopies {
		d.measured, d.stalledAt = int(float64(bytes)/wait.Seconds()), now
	}
}

// ease raises the measure while no stall renews it, and in the end forgets it. It may have come of a pause, or of a
// burst's tail, and senders that keep to it would never show that.
func (d *division) ease(now time.Duration) {
	for ; d.measured > 0 && now >= d.stalledAt+easeGap; d.stalledAt += easeGap {
		if d.measured *= 2; d.measured > mostMeasured {
			d.measured = 0
		}
	}
}

func (in *Inbox) share(v *visit) (s flow.Share) {
	capacity, weight, weights := cmp.Or(in.log.Friends.Capacity(), in.measured), nearWeight/v.far, in.weights
	if capacity == 0 {
		return s
	}
	if v.bytes == 0 {
		weights += weight
	}
	s.Now = max(1, int(int64(capacity)*int64(weight)/int64(weights)))
	if in.crowd > 0 {
		s.Lasting = max(1, capacity/in.crowd)
	}
	return s
}

package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// A transfer moves parcels to a keeper.
type transfer struct {
	shipments []*shipment   // each starts from the place that the one before it leads to
	movedAt   time.Duration // when the keeper last showed progress
	resendAt  time.Duration

	// In the office's count of datagrams for this friend:
	gone      uint64 // as last seen
	lastOut   uint64 // the last frame that was sent
	lastFresh uint64 // the last that was not a repeat
}

// A shipment is a parcel on its way.
type shipment struct {
	to     place
	parcel []byte
	class  post.Class
	frames []flight
	acked  int // frames from the first that have all arrived
	most   int // frames that the keeper has had at once
	reach  int // frames from this one on have never been sent
	logged int // how far it goes, in the bytes that the change log has ever had
	sentAt time.Duration
}

// A flight is what has become of one frame.
type flight struct {
	way     *way // while it is on its way
	sentAt  time.Duration
	arrived bool
	direct  bool // it has been on the keeper's own link
}

func (fl *flight) waits() bool { return fl.way == nil && !fl.arrived }

func (fl *flight) start(now time.Duration, w *way) {
	fl.way, fl.sentAt = w, now
	w.out++
}

func (fl *flight) stop() {
	if fl.way != nil {
		fl.way.out--
		fl.way = nil
	}
}

func (t *transfer) busy() bool { return len(t.shipments) > 0 }

func (t *transfer) last() *shipment { return t.shipments[len(t.shipments)-1] }

// sent is about how far the frames that have left go, in the bytes that the change log has ever had.
func (t *transfer) sent() int {
	sh := t.last()
	if i := slices.IndexFunc(t.shipments, func(sh *shipment) bool { return sh.reach < len(sh.frames) }); i >= 0 {
		sh = t.shipments[i]
	}
	return sh.logged - frameSize*(len(sh.frames)-sh.reach)
}

// open returns the frames that have been sent and may be missing.
func (sh *shipment) open() []flight { return sh.frames[sh.acked:sh.reach] }

// limit is the first frame that may not be sent yet, since no report could speak of it.
func (sh *shipment) limit() int { return min(len(sh.frames), sh.acked+frameSpan) }

// giveUp takes the frames that are on their way for lost.
func (sh *shipment) giveUp() {
	for i := range sh.open() {
		sh.open()[i].stop()
	}
}

// end forgets the first n shipments.
func (t *transfer) end(n int) {
	for _, sh := range t.shipments[:n] {
		sh.giveUp()
	}
	if t.shipments = slices.Delete(t.shipments, 0, n); !t.busy() {
		*t = transfer{}
	}
}

func (s *Store) noteMove(now time.Duration, f *friend) {
	f.feed.movedAt, f.feed.resendAt = now, now+s.patience(f)
}

// onProgress takes the keeper's latest word. One that has restarted has lost even the frames that it acknowledged.
func (s *Store) onProgress(now time.Duration, f *friend, sh *shipment, p progress) {
	fd := f.feed
	arrived := min(sh.acked, p.have)
	for i := arrived; i < sh.reach; i++ {
		fl := &sh.frames[i]
		if p.has(i) {
			arrived++
		}
		if fl.arrived = p.has(i); fl.arrived && fl.way != nil {
			fd.arrivedBy(now, fl.way, now-fl.sentAt <= fl.way.quickTrip(f))
			fl.stop()
		}
	}
	if sh.acked = min(p.have, sh.reach); arrived > sh.most {
		sh.most = arrived
		s.noteProgress(now, f)
	}
}

// watchLink counts it as the keeper's progress while its link works through a parcel, however slowly.
func (s *Store) watchLink(now time.Duration, f *friend) {
	fd := f.feed
	if fd == nil || !fd.busy() {
		return
	}
	_, gone := s.office.Carried(f.name)
	if gone > fd.gone && fd.gone < fd.lastFresh && fd.lastFresh-fd.gone > 1 {
		s.noteMove(now, f)
	}
	fd.gone = gone
}

func (s *Store) sendFrames(now time.Duration, f *friend) {
	fd := f.feed
	given, gone := s.office.Carried(f.name)
	if now >= fd.resendAt {
		fd.resendAt = now + s.patience(f)
		if gone >= fd.lastOut { // frames that still wait for the link are not lost
			for _, sh := range fd.shipments {
				sh.giveUp()
				p, _ := f.report.progressOf(sh.to.serial)
				s.onProgress(now, f, sh, p)
			}
		}
	}
	for _, sh := range fd.shipments[:min(len(fd.shipments), mostParcels)] {
		s.recallDetours(now, f, sh)
		if now < fd.fullUntil && sh.class == post.Keeping {
			s.sendDirect(now, f, sh, fd.direct.window)
			s.sendDetours(now, f, sh)
		}
		if fd.detouring() {
			s.sendDirect(now, f, sh, fd.direct.window)
		} else {
			s.sendDirect(now, f, sh, max(frameWindow, fd.direct.window))
		}
	}
	if fd.gone = gone; fd.direct.out == 0 && fd.shipments[0].frames[0].waits() { // the whole parcel waits behind other datagrams
		fd.lastFresh = given
	}
	s.due(now, fd.resendAt)
}

// sendDirect fills the keeper's own link. Frames of a parcel that was given up count against the window too, or each
// new try would only wait longer.
func (s *Store) sendDirect(now time.Duration, f *friend, sh *shipment, window int) {
	fd := f.feed
	given, gone := s.office.Carried(f.name)
	for i := sh.acked; i < sh.limit() && fd.direct.out < window && int(given-gone) <= max(frameWindow, window); i++ {
		fl := &sh.frames[i]
		if !fl.waits() {
			continue
		}
		s.office.Send(now, f.name, sh.class, s.frame(sh, i))
		given, _ = s.office.Carried(f.name)
		if fd.lastOut = given; !fl.direct {
			fl.direct, fd.lastFresh = true, given
		}
		fl.start(now, &fd.direct)
		sh.reach = max(sh.reach, i+1)
	}
}

func (s *Store) frame(sh *shipment, index int) []byte {
	return appendFrame(s.header(kindParcel), sh.to.serial, sh.parcel, index)
}

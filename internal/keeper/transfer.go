package keeper

import (
	"time"

	"harborline.example/voltmesh/internal/post"
)

// A transfer moves the frames of one parcel to a keeper.
type transfer struct {
	parcel   []byte
	class    post.Class
	frames   []flight
	acked    int // frames from the first that have all arrived
	most     int // frames that the keeper has had at once
	reach    int // frames from this one on have never been sent
	sentAt   time.Duration
	movedAt  time.Duration // when the keeper last showed progress
	resendAt time.Duration

	// In the office's count of datagrams for this friend:
	gone      uint64 // as last seen
	lastOut   uint64 // the last frame that was sent
	lastFresh uint64 // the last that was not a repeat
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

func newTransfer(now time.Duration, parcel []byte, class post.Class, patience time.Duration) transfer {
	return transfer{
		parcel: parcel, class: class, frames: make([]flight, frameCount(parcel)),
		sentAt: now, movedAt: now, resendAt: now + patience,
	}
}

// open returns the frames that have been sent and may be missing.
func (t *transfer) open() []flight { return t.frames[t.acked:t.reach] }

// giveUp takes the frames that are on their way for lost.
func (t *transfer) giveUp() {
	for i := range t.open() {
		t.open()[i].stop()
	}
}

func (t *transfer) end() {
	t.giveUp()
	*t = transfer{}
}

// onProgress takes the keeper's latest word. One that has restarted has lost even the frames that it acknowledged.
func (s *Store) onProgress(now time.Duration, f *friend, p progress) {
	fd := f.feed
	arrived := min(fd.acked, p.have)
	for i := arrived; i < fd.reach; i++ {
		fl := &fd.frames[i]
		if p.has(i) {
			arrived++
		}
		if fl.arrived = p.has(i); fl.arrived && fl.way != nil {
			fd.arrivedBy(now, fl.way, now-fl.sentAt <= quickTrip(f))
			fl.stop()
		}
	}
	if fd.acked = min(p.have, fd.reach); arrived > fd.most {
		fd.most = arrived
		s.slowness = recentMax(s.slowness, now-fd.movedAt)
		fd.movedAt, fd.resendAt = now, now+s.patience(f)
	}
}

// watchLink counts it as the keeper's progress while its link works through a parcel, however slowly.
func (s *Store) watchLink(now time.Duration, f *friend) {
	fd := f.feed
	if fd == nil || fd.parcel == nil {
		return
	}
	_, gone := s.office.Carried(f.name)
	if gone > fd.gone && fd.gone < fd.lastFresh && fd.lastFresh-fd.gone > 1 {
		fd.movedAt, fd.resendAt = now, now+s.patience(f)
	}
	fd.gone = gone
}

func (s *Store) sendFrames(now time.Duration, f *friend) {
	fd := f.feed
	given, gone := s.office.Carried(f.name)
	if now >= fd.resendAt {
		fd.resendAt = now + s.patience(f)
		if gone >= fd.lastOut { // frames that still wait for the link are not lost
			if fd.giveUp(); f.report.parcel != fd.to.serial {
				s.onProgress(now, f, progress{})
			}
		}
	}
	s.recallDetours(now, f)
	if now < fd.fullUntil && fd.class == post.Keeping {
		s.sendDirect(now, f, fd.direct.window)
		s.sendDetours(now, f)
	}
	if !fd.detouring() {
		s.sendDirect(now, f, frameWindow)
	} else {
		s.sendDirect(now, f, fd.direct.window)
	}
	if fd.gone = gone; fd.direct.out == 0 && fd.frames[0].waits() { // the whole parcel waits behind other datagrams
		fd.lastFresh = given
	}
	s.due(now, fd.resendAt)
}

// sendDirect fills the keeper's own link. Frames of a parcel that was given up count against the window too, or each
// new try would only wait longer.
func (s *Store) sendDirect(now time.Duration, f *friend, window int) {
	fd := f.feed
	given, gone := s.office.Carried(f.name)
	for i := fd.acked; i < fd.limit() && fd.direct.out < window && given-gone <= frameWindow; i++ {
		fl := &fd.frames[i]
		if !fl.waits() {
			continue
		}
		s.office.Send(now, f.name, fd.class, s.frame(fd, i))
		given, _ = s.office.Carried(f.name)
		if fd.lastOut = given; !fl.direct {
			fl.direct, fd.lastFresh = true, given
		}
		fl.start(now, &fd.direct)
		fd.reach = max(fd.reach, i+1)
	}
}

// limit is the first frame that may not be sent yet, since no report could speak of it.
func (t *transfer) limit() int { return min(len(t.frames), t.acked+frameSpan) }

func (s *Store) frame(fd *feed, index int) []byte {
	return appendFrame(s.header(kindParcel), fd.to.serial, fd.parcel, index)
}

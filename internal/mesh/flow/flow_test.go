package flow

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

const ms = time.Millisecond

// A rig sends full datagrams whose cargo is their serial.
type rig struct {
	Path[uint32]
	now    time.Duration
	serial uint32
	lost   []uint32
}

func newRig() *rig { return &rig{now: time.Hour} }

func (r *rig) fill() (serials []uint32) {
	for r.SendAt(false) <= r.now {
		r.serial++
		r.Sent(r.now, r.serial, datagram, r.serial)
		serials = append(serials, r.serial)
	}
	return serials
}

func (r *rig) ack(marked bool, serials ...uint32) {
	r.Acked(r.now, serials, marked, Share{}, func(uint32) {})
}

func (r *rig) expire() bool { return r.Expire(r.now, func(c uint32) { r.lost = append(r.lost, c) }) }

// rounds plays round trips, and returns how many datagrams they carried.
func (r *rig) rounds(n int, roundTrip time.Duration, marked bool) (sent int) {
	for range n {
		serials := r.fill()
		r.now, sent = r.now+roundTrip, sent+len(serials)
		r.ack(marked, serials...)
	}
	return sent
}

func TestMarksTakeAWindowBelowADatagramAndCalmDoublesItAgain(t *testing.T) {
	r := newRig()
	r.rounds(200, 100*ms, true)
	if sent := r.rounds(160, 100*ms, true); sent > 12 || sent == 0 {
		t.Errorf("%d datagrams in 160 marked round trips", sent)
	}
	r.rounds(70, 100*ms, false)
	if sent := r.rounds(1, 100*ms, false); sent < 200 {
		t.Errorf("%d datagrams in a round trip, 7 s after the last mark", sent)
	}
}

func TestASilentPathGetsOneDatagramAtATime(t *testing.T) {
	r := newRig()
	r.rounds(5, 100*ms, false)
	r.fill()
	repeats := 0
	for end := r.now + time.Minute; r.Due() < end; {
		r.now = r.Due()
		r.expire()
		repeats += len(r.fill())
	}
	if repeats < 15 || repeats > 20 {
		t.Errorf("%d repeats in a minute", repeats)
	}
}

func TestWhatIsQueuedIsNotRepeatedAndWhatIsOvertakenIs(t *testing.T) {
	r := newRig()
	serials := r.fill()
	for range 20 {
		r.Delayed(r.now, r.now+2*time.Second)
		r.now += time.Second
		if r.expire() || len(r.lost) > 0 {
			t.Fatal("it timed out in spite of the notices")
		}
	}
	r.ack(false, serials[1:]...)
	later := r.fill()
	r.now += 100 * ms
	r.ack(false, later...)
	if r.expire() || len(r.lost) != 1 || r.lost[0] != serials[0] || r.Due() != wire.Never {
		t.Errorf("%v went again", r.lost)
	}
}

// The body waits 8 s at a relay, whose last notice comes after 4 s. The answer needs as long to come back.
func TestAnAnswerMayTakeAsLongAsNoticesSayThatTheBodyDid(t *testing.T) {
	r := newRig()
	r.fill()
	r.now += 4 * time.Second
	r.Delayed(r.now, r.now+4*time.Second)
	r.now += 12 * time.Second
	if r.expire() {
		t.Fatal("it was repeated while its answer was on the way")
	}
	if wait := r.Due() - r.now; wait > 2*time.Second {
		t.Errorf("if it is lost, it goes again only after a further %v", wait)
	}
}

func TestAPauseIsNotTakenForTheRoundTrip(t *testing.T) {
	r := newRig()
	r.rounds(1, 40*time.Second, false)
	paused := r.Timeout()
	r.rounds(1, 100*ms, false)
	if paused > slowProbeGap || r.Timeout() > time.Second {
		t.Errorf("the timeout was %v, and then %v", paused, r.Timeout())
	}
}

// offer returns how many bodies of that size are accepted at once.
func (r *rig) offer(size int) (accepted int) {
	for ; accepted < 100_000 && r.Refuse(r.now, size, 1000) == 0; accepted++ {
		r.Add(r.now, size)
	}
	return accepted
}

func TestAnIdleSpellIsNotTakenForASlowPath(t *testing.T) {
	r := newRig()
	r.Add(r.now, 100)
	r.Begin(100)
	r.rounds(1, 100*ms, true)
	r.now += 20 * time.Second
	if accepted := r.offer(1000); accepted < 200 {
		t.Errorf("a burst of only %d was accepted", accepted)
	}
}

func TestARateIsNotTrustedAtFirst(t *testing.T) {
	for after, want := range map[time.Duration][2]int{gathering / 2: {380, 400}, spreading / 2: {17, 21}, spreading: {few - 1, 10}} {
		r := newRig()
		r.Add(r.now, 1000)
		r.fill()
		r.Delayed(r.now, r.now+time.Minute)
		r.now += after
		r.Delayed(r.now, r.now+time.Minute)
		if accepted := r.offer(1000); accepted < want[0] || accepted > want[1] {
			t.Errorf("%d were accepted after %v in a queue", accepted, after)
		}
	}
}

func TestAGrantHoldsLettersBackButNeverTheSecond(t *testing.T) {
	for size, want := range map[int]int{1000: 23, 60_000: 2} {
		r := newRig()
		r.Acked(r.now, nil, false, Share{Now: 10_000}, nil)
		begun := 0
		for ; r.Granted() && begun < 100; begun++ {
			r.Begin(size)
		}
		if begun != want {
			t.Errorf("%d letters of %d bytes began", begun, size)
		}
		serials := r.fill()
		r.Acked(r.now, serials, false, Share{Now: 10_000}, func(uint32) {})
		if !r.Congested(r.now) {
			t.Error("a path that waits for its grant is not congested")
		}
	}
}

func TestTurnsGrowWhileClearAndShrinkWithMarks(t *testing.T) {
	type user struct{ Turn }
	var turns Turns[*user]
	now := time.Hour
	var held []*user
	round := func(marked bool) int {
		for range 1000 - turns.waiting {
			if u := new(user); turns.Take(u, datagram) {
				held = append(held, u)
			}
		}
		now += 200 * ms
		for _, u := range held {
			u.Carried(datagram)
			turns.End(now, u, marked)
		}
		held = nil
		for u, ok := turns.Next(); ok; u, ok = turns.Next() {
			held = append(held, u)
		}
		return len(held)
	}
	if a, b := round(false), round(false); a != 2*firstTurns || b != 4*firstTurns {
		t.Errorf("%d turns, and then %d", a, b)
	}
	for range 50 {
		round(true)
	}
	if n := round(true); n != leastTurns {
		t.Errorf("%d turns", n)
	}
}

package flow

import (
	"slices"
	"testing"
	"time"
)

func TestARetryRepeatsTheOldestCargoBehindAnyQuestions(t *testing.T) {
	var p Path[int]
	var lost []int
	p.Asked(time.Second, 1, 8, 0)
	p.Sent(time.Second, 2, 100, 2)
	p.Sent(time.Second, 3, 100, 3)
	if p.Retry(func(c int) { lost = append(lost, c) }); !slices.Equal(lost, []int{0, 2}) {
		t.Errorf("%v go again", lost)
	}
}

func TestAnAnswerToAQuestionShowsNoBodyToBeLost(t *testing.T) {
	var p Path[int]
	p.Sent(time.Second, 1, 100, 1)
	p.Asked(time.Second+time.Millisecond, 2, 8, 0)
	p.Acked(time.Second+2*time.Millisecond, []uint32{2}, false, Share{}, func(int) {})
	if !p.Expire(time.Second+firstTimeout, func(int) {}) || p.Idle() {
		t.Error("the body was given up, and did not time out")
	}
}

func TestANameThatAnswersOnlyQuestionsGetsOneDatagramAtATime(t *testing.T) {
	var p Path[int]
	now := time.Second
	for serial := uint32(0); serial < 20; serial += 2 {
		p.Sent(now, serial, 100, 1)
		if serial > 0 && p.MaySend(false) {
			t.Fatalf("a second datagram may follow number %d", serial)
		}
		for !p.Probing() {
			now = p.Due()
			p.Expire(now, func(int) {})
		}
		p.Asked(now, serial+1, 8, 0)
		now += time.Millisecond
		p.Acked(now, []uint32{serial + 1}, false, Share{}, func(int) {})
	}
}

func TestAVeryLongPathDoesNotTimeOutOnEveryDatagram(t *testing.T) {
	const roundTrip = 12 * time.Second
	var p Path[int]
	p.Asked(0, 1, 8, 0)
	p.Acked(roundTrip, []uint32{1}, false, Share{}, func(int) {})
	if p.Sent(roundTrip, 2, 100, 1); p.Due() <= 2*roundTrip {
		t.Errorf("it times out after %s", p.Due()-roundTrip)
	}
}

func TestAnAnswerCountsThoughItsQuestionWasGivenUp(t *testing.T) {
	var p Path[int]
	now, got := time.Second, -1
	for serial := range 15 {
		p.Asked(now, uint32(serial), 8, serial)
		now = p.Due()
		p.Expire(now, func(int) {})
	}
	p.Asked(now, 15, 8, 15)
	if !p.Acked(now, []uint32{0}, false, Share{}, func(c int) { got = c }) || got != 0 || !p.JustAcked(now) || !p.MaySend(false) {
		t.Errorf("the answer showed %d, and a datagram may go: %t", got, p.MaySend(false))
	}
}

func TestAfterACutAnAnswerToAQuestionOpensTheWindow(t *testing.T) {
	var p Path[int]
	p.Sent(time.Second, 1, 100, 1)
	now := p.Due()
	p.Expire(now, func(int) {})
	p.Located(now, false)
	p.Located(now, true)
	p.Asked(now, 2, 8, 0)
	now += time.Millisecond
	p.Acked(now, []uint32{2}, false, Share{}, func(int) {})
	if p.Sent(now, 3, 100, 1); !p.MaySend(false) {
		t.Error("only one datagram may go")
	}
}

func TestNothingIsRepeatedSoonerThanSlowProcessorsCanAnswer(t *testing.T) {
	const slowness = 2 * time.Second
	var p Path[int]
	p.SetSlowness(slowness)
	if p.Asked(0, 1, 8, 0); p.Due() <= slowness {
		t.Errorf("a question times out after %s", p.Due())
	}
	p.Acked(time.Millisecond, []uint32{1}, false, Share{}, func(int) {})
	p.Sent(time.Millisecond, 2, 100, 1)
	p.Acked(2*time.Millisecond, []uint32{2}, false, Share{}, func(int) {})
	if p.Sent(2*time.Millisecond, 3, 100, 1); p.Due() <= slowness {
		t.Errorf("after quick answers, a body times out at %s", p.Due())
	}
}

func TestAFirstQuestionIsNotRepeatedBeforeItsAnswerCanBeBack(t *testing.T) {
	for expected, want := range map[time.Duration]time.Duration{0: firstTimeout, firstTimeout / 2: firstTimeout, 7 * time.Second: 7 * time.Second, time.Minute: slowProbeGap} {
		var p Path[int]
		p.Expect(expected)
		if p.Asked(0, 1, 8, 0); p.Due() != want {
			t.Errorf("on a way of %s, a question times out after %s", expected, p.Due())
		}
	}
}

func TestUselessFlightsThatARelayHoldsLeaveTheWindow(t *testing.T) {
	var p Path[bool]
	for serial := uint32(0); p.MaySend(false); serial++ {
		p.Sent(time.Second, serial, datagram, serial > 0)
	}
	useless := func(c bool) bool { return c }
	if p.Forget(time.Second, useless); p.MaySend(false) {
		t.Error("they were forgotten with no word from a relay")
	}
	p.Delayed(time.Second, time.Minute)
	if p.Forget(time.Second, useless); !p.MaySend(false) || p.Idle() {
		t.Errorf("%d flights are left", len(p.flights))
	}
}

func TestAQuestionThatTimesOutIsNotHeldAgainstBodiesThatArrived(t *testing.T) {
	var p Path[int]
	p.Sent(time.Second, 1, 100, 1)
	p.Acked(time.Second+time.Millisecond, []uint32{1}, false, Share{}, func(int) {})
	p.Asked(2*time.Second, 2, 8, 0)
	now := p.Due()
	p.Expire(now, func(int) {})
	p.Asked(now, 3, 8, 0)
	p.Acked(now, []uint32{2}, false, Share{}, func(int) {})
	if p.Sent(now, 4, 100, 1); !p.MaySend(false) {
		t.Error("only one body may follow the answer")
	}
}

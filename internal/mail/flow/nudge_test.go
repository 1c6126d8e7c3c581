package flow

import (
	"testing"
	"time"
)

func TestNudgesPutOffNoTimeout(t *testing.T) {
	timeouts := func(nudged bool) (count int) {
		var p Path[int]
		for now := time.Second; now < time.Minute; now += 100 * time.Millisecond {
			if p.Expire(now, func(int) {}) {
				count++
			} else if nudged && p.TimedOut() && now%time.Second == 0 {
				p.Nudge(func(int) {})
			}
			if p.Idle() || p.Probing() {
				p.Sent(now, uint32(now/time.Millisecond), 10, 0)
			}
		}
		return count
	}
	if with, without := timeouts(true), timeouts(false); with != without {
		t.Errorf("%d timeouts with nudges, and %d without", with, without)
	}
}

func TestALostQuestionIsSoonRepeatedAfterAWaitForACopy(t *testing.T) {
	var p Path[int]
	p.Asked(0, 1, 30, 0)
	p.HeldUp(time.Minute, false)
	if wait := p.Due() - time.Minute; wait <= 0 || wait > 2*time.Second {
		t.Errorf("it waits for %s", wait)
	}
}

func TestANameThatIsBackNeedsNoCheck(t *testing.T) {
	var p Path[int]
	for serial := uint32(0); !p.NeedsCheck(); serial++ {
		p.Asked(p.waitingSince+time.Minute, serial, 30, 0)
		p.Expire(p.Due(), func(int) {})
	}
	if p.Returned(); p.NeedsCheck() {
		t.Error("a check goes with its first try")
	}
}

package outbox

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTheGuessAtAClockIsWithinItsReadingAndRightIfItsDateIs(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	upTo := func(most time.Duration) time.Duration {
		return time.Duration(dice.Int64N(int64(most)) >> dice.IntN(12)).Truncate(time.Millisecond)
	}
	for run := range 2000 {
		var c theirClock
		var now, ahead, apart time.Duration
		for step := range 20 {
			if step%5 == 0 {
				ahead = time.Duration(1+run*20+step) * time.Hour // it has restarted
			}
			if run%2 == 1 && dice.IntN(4) == 0 {
				apart = upTo(time.Hour) * time.Duration(1-2*dice.IntN(2))
			}
			asked, there, back := now+upTo(time.Minute), upTo(time.Minute), upTo(time.Minute)
			now = asked + there + back
			c.read(asked, asked+there+apart, now, asked+there+ahead)
			if wrong := c.ahead - ahead; wrong < -back || wrong > there+time.Millisecond || apart == 0 && (wrong < 0 || wrong != min(50*time.Millisecond, c.most-ahead)) {
				t.Fatalf("run %d: wrong by %s after ways of %s and %s, with a date that is %s out", run, wrong, there, back, apart)
			}
		}
	}
}

package link

import (
	"testing"
	"time"
)

func TestOnePauseIsForgottenButNotALinkThatStaysLate(t *testing.T) {
	const usual = 20 * ms
	for next, forgotten := range map[time.Duration]bool{usual: true, 300 * ms: false} {
		var m meter
		m.begin(0, usual)
		before := m.timeout()
		m.average(5*time.Second, 900*ms)
		m.average(5*time.Second, 400*ms) // the same pause held it up
		m.average(9*time.Second, next)
		if got := m.timeout(); (got <= before) != forgotten {
			t.Errorf("after a pause and a round trip of %v, the timeout has gone from %v to %v", next, before, got)
		}
	}
}

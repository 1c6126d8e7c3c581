package link

import "time"

// One very late answer makes the timeout about as long, and an idle link needs a minute's pings to bring it down again. If
// its friend froze meanwhile, packets would wait that long before they took another way. So a late answer is forgotten
// if the next one that owes nothing to it is as prompt as ever.
const (
	pauseTimeouts = 3
	pauseSlack    = 100 * time.Millisecond
)

// beforePause is what a meter had until such an answer came. The zero value stands for none.
type beforePause struct{ until, smooth, vary, timeout time.Duration }

// discountPause takes each round trip before the average does.
func (m *meter) discountPause(now, rtt time.Duration) {
	switch before := m.beforePause; {
	case before.until == 0 && rtt > pauseTimeouts*m.timeout()+pauseSlack:
		m.beforePause = beforePause{now, m.smooth, m.vary, m.timeout()}
	case before.until == 0 || now-rtt < before.until:
	case rtt <= before.timeout+before.smooth/2:
		m.smooth, m.vary, m.beforePause = before.smooth, before.vary, beforePause{}
	default:
		m.beforePause = beforePause{}
	}
}

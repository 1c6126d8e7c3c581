package serial

import "time"

// longestQueue is the most airtime that waits in a radio. Its own buffer may hold minutes, which would hide a dead link.
const longestQueue = 20 * time.Second

// An airtime is the account of what a radio has been given.
type airtime struct {
	idle time.Time // when all will have been sent
	paid time.Time // when the limit will have made up for it
}

// admit counts a packet, unless it must be dropped. A quarter of an hour's limit may go at once, and the rest comes evenly.
// The queue can move a packet into the next hour, so that counts as part of the hour.
func (t *airtime) admit(now time.Time, a Address, packet []byte) bool {
	later := func(at time.Time, by time.Duration) time.Time { return now.Add(max(0, at.Sub(now)) + by) }
	cost, limit, paid := a.onAir(packet), time.Hour/100*time.Duration(a.Airtime), t.paid
	if a.Airtime < 100 {
		stretch := func(d time.Duration) time.Duration {
			return time.Duration(float64(d) * float64(time.Hour+longestQueue) / float64(limit*3/4))
		}
		if paid = later(paid, stretch(cost)); paid.Sub(now) > stretch(limit/4) {
			return false
		}
	}
	if t.idle.Sub(now) > longestQueue {
		return false
	}
	t.idle, t.paid = later(t.idle, cost), paid
	return true
}

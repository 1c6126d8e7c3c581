package flow

import (
	"math"
	"time"
)

// A rate rises with the first memory, and falls with the second. Prices move a backlog from bridge to bridge for some
// seconds. A window that shrank at each dip would deepen it, and offers would be refused for that.
var meterMemories = [...]time.Duration{3 * time.Second, 8 * time.Second}

// A meter measures a rate that fades. A window and a round trip can't say it, as both swing widely.
type meter struct {
	bytes     [len(meterMemories)]float64
	since, at time.Duration
}

func newMeter(now time.Duration) meter { return meter{since: now, at: now} }

func fading(age, memory time.Duration) float64 { return math.Exp(-float64(age) / float64(memory)) }

func (m *meter) add(now time.Duration, bytes int) {
	for i, memory := range meterMemories {
		m.bytes[i] = m.bytes[i]*fading(now-m.at, memory) + float64(bytes)
	}
	m.at = now
}

func (m *meter) rate(now time.Duration) (rate float64) {
	for i, memory := range meterMemories {
		rate = max(rate, m.bytes[i]*fading(now-m.at, memory)/(memory.Seconds()*(1-fading(max(now-m.since, AckDelay), memory))))
	}
	return rate
}

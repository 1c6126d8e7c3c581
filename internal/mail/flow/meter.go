package flow

import (
	"math"
	"time"
)

const meterMemory = 3 * time.Second

// A meter measures a rate that fades. A window and a round trip can't say it, as both swing widely.
type meter struct {
	bytes     float64
	since, at time.Duration
}

func newMeter(now time.Duration) meter { return meter{since: now, at: now} }

func fading(age time.Duration) float64 { return math.Exp(-float64(age) / float64(meterMemory)) }

func (m *meter) add(now time.Duration, bytes int) {
	m.bytes, m.at = m.bytes*fading(now-m.at)+float64(bytes), now
}

func (m *meter) rate(now time.Duration) float64 {
	return m.bytes * fading(now-m.at) / (meterMemory.Seconds() * (1 - fading(max(now-m.since, AckDelay))))
}

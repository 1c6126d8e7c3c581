package link

import "time"

// A packet TNC sends all the frames that it has after one key-up, and a LoRa modem does not. Nobody says which a radio is.
// But frames that are heard with no time for a key-up between them show it, and a turn then takes several links' frames.
type bursts struct {
	heard float64 // such frames, fading
}

const (
	burstMemory = 64 // frames
	// A busy processor can make two frames seem to come together, so one sighting is not enough.
	leastBursts = 2
	// A turn takes as long as so many full frames at most.
	burstFrames = 2
)

func (b *bursts) shown() bool { return b.heard > leastBursts }

// keying is the part of a frame's time that one which follows it in a burst does not need.
func (m *medium) keying() time.Duration { return m.air(-m.Overhead) }

// inBurst takes a frame that has just been heard, and reports whether it followed the last in one transmission.
func (m *medium) inBurst(now time.Duration, bytes int) bool {
	follows := m.keying() > m.air(barePacket)/2 && now-m.heardAt < m.air(bytes)-m.keying()/2
	if m.bursts.heard -= m.bursts.heard / burstMemory; follows {
		m.bursts.heard++
	}
	return follows
}

// open reports whether the node may give the modem a frame: its turn has come, or the burst of this turn has room.
func (m *medium) open(now time.Duration) bool {
	return now >= m.opensAt() || m.bursts.shown() && now == m.turnAt && m.free-now < m.keying()+burstFrames*(m.air(m.MTU)-m.keying())
}

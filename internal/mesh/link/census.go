package link

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A census lists who is heard on a radio channel. Frames name no sender, but a sealed one has the index of its session at the
// receiver, which stands for one direction of one link. A modem also passes on noise and other people's frames, and a quarter
// of those look like short packets. So a lone packet counts only if it follows an earlier one of its session.
type census struct {
	voices []voice // the latest first
	hints  []hint  // likewise

	stationAt  time.Duration // when one was last heard, or 0
	handshakes int           // that have been answered since the node began to listen
}

type voice struct {
	index   uint16
	heardAt time.Duration
}

// A hint is the front of what may be a session's packet.
type hint struct {
	index  uint16
	number byte
}

const (
	mostVoices = 512
	mostHints  = 64
	// hintSpan is the most by which the numbers of two packets differ that are heard in a row.
	hintSpan = 16
	// longestBeat is the longest time between the pings of an idle link on a shared channel.
	longestBeat = 30 * time.Minute
)

// count also drops the voices of sessions that must have ended, since they have missed their pings.
func (s *Set) count(now time.Duration, m *medium, packet []byte) {
	r := wire.NewReader(packet)
	switch first := r.Byte(); {
	case isTrain(packet):
		if t, err := readTrain(packet); err == nil {
			for _, p := range t.packets {
				m.hearVoice(now, shortIndex(p))
			}
		}
	case isShort(packet):
		m.hearHint(now, hint{shortIndex(packet), packet[2]})
	case first&versionMask != version:
	case len(packet) >= sealedHeader && IsSealed(packet):
		m.hearHint(now, hint{r.Uint16() & shortIndexMask, byte(r.Uint16())})
	case IsDial(packet) && s.Find(r.ID()) != nil:
		m.stationAt = now
	case IsAnswer(packet) && len(packet) >= answerSize:
		m.handshakes++
	}
	for len(m.voices) > 0 && now-m.voices[len(m.voices)-1].heardAt > 3*m.heartbeat() {
		m.voices = m.voices[:len(m.voices)-1]
	}
}

func (c *census) hearHint(now time.Duration, h hint) {
	follows := func(earlier hint) bool { return earlier.index == h.index && h.number-earlier.number-1 < hintSpan }
	if slices.ContainsFunc(c.voices, func(v voice) bool { return v.index == h.index }) || slices.ContainsFunc(c.hints, follows) {
		c.hearVoice(now, h.index)
	} else {
		c.hints = slices.Insert(c.hints[:min(len(c.hints), mostHints-1)], 0, h)
	}
}

func (c *census) hearVoice(now time.Duration, index uint16) {
	c.forget(index)
	c.voices = slices.Insert(c.voices[:min(len(c.voices), mostVoices-1)], 0, voice{index, now})
	c.stationAt = now
}

// ChannelUse says when a station was last heard on the link's radio channel, or 0, and whether sessions are heard there that
// must be older than this node's start.
func (l *Link) ChannelUse() (heardAt time.Duration, wasRunning bool) {
	if l.radio == nil {
		return 0, false
	}
	m := l.set.mediumOf(l.radio)
	return m.stationAt, len(m.voices) > 2*m.handshakes
}

func (c *census) forget(index uint16) {
	c.voices = slices.DeleteFunc(c.voices, func(v voice) bool { return v.index == index&shortIndexMask })
}

// stations is how many nodes the channel seems to have, with this one. It takes each to have as many links.
func (m *medium) stations() int {
	links := max(m.links, 1)
	return min(max(links, (len(m.voices)+links-1)/links), MaxLinks) + 1
}

// talkers is how many of the others seem to have sent something in the last round.
func (m *medium) talkers(now time.Duration) (n int) {
	most, since := min(m.stations()-1, len(m.voices)), now-m.round()
	for n < most && m.voices[n].heardAt > since {
		n++
	}
	return n
}

// heartbeat is the gap between an idle link's pings at which all links on the channel together cost as much as a lone one.
func (m *medium) heartbeat() time.Duration {
	t, links := m.timing(), max(m.links*(m.links+1)/2, (len(m.voices)+m.links)/2)
	if links <= 1 {
		return t.idleGap()
	}
	return max(t.idleGap(), min(time.Duration(links)*idleExchanges*t.exchange(), longestBeat))
}

package link

import (
	"encoding/binary"
	"slices"
	"time"
)

// A census lists who is heard on a radio channel. Frames name no sender, but a sealed one has the index of its session at the
// receiver, which stands for one direction of one link.
type census struct {
	voices []voice // the latest first
}

type voice struct {
	index   uint16
	heardAt time.Duration
}

const (
	mostVoices = 512
	// longestBeat is the longest time between the pings of an idle link on a shared channel.
	longestBeat = 30 * time.Minute
)

func (m *medium) count(now time.Duration, packet []byte) {
	switch {
	case isTrain(packet):
		t, _ := readTrain(packet)
		for _, p := range t.packets {
			m.count(now, p)
		}
	case isShort(packet):
		m.hearVoice(now, shortIndex(packet))
	case len(packet) >= sealedHeader && packet[0]&versionMask == version && IsSealed(packet):
		m.hearVoice(now, binary.BigEndian.Uint16(packet[1:])&shortIndexMask)
	}
}

// hearVoice also drops the voices of sessions that must have ended, since they have missed their pings.
func (m *medium) hearVoice(now time.Duration, index uint16) {
	m.forget(index)
	m.voices = slices.Insert(m.voices[:min(len(m.voices), mostVoices-1)], 0, voice{index, now})
	for now-m.voices[len(m.voices)-1].heardAt > 3*m.heartbeat() {
		m.voices = m.voices[:len(m.voices)-1]
	}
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

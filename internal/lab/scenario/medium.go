package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Modem is how nodes reach a medium, and so what they can know of it.
type Modem uint8

// The modems.
const (
	// Router queues all that one home sends on its links, and nothing that it receives. No node is told a rate.
	Router Modem = iota
	// Bridge carries UDP on a half-duplex channel. A node gets only its own packets, and knows only its links' nominal rates.
	Bridge
	// KISS is a serial radio on a half-duplex channel. A node knows the rate, frame, key-up and limit on airtime, and hears
	// every frame, with no sign of who sent it or whom it is for.
	KISS
)

var modemNames = []string{"uplink", "udp", "kiss"}

func (m Modem) String() string { return modemNames[m] }

// What a medium adds to each frame, in bytes.
const (
	udpOverhead    = 28 // IPv4 and UDP
	SerialOverhead = 12 // a radio's preamble, header and checksum
)

// longestDatagram is what an MTU of 1,280 leaves.
const longestDatagram = 1280 - udpOverhead

// Limits on a medium. Those of a serial radio are what a node's settings allow.
const (
	leastKbitPerS, mostSerialKbitPerS = 0.3, 3000
	leastFrame, longestFrame          = 200, 1232
	longestKeyUp                      = 2550 * time.Millisecond
	mostQueued                        = 100_000
)

// A Medium is a channel that several links share. It carries one frame at a time.
type Medium struct {
	// Label is its name in links.csv. One with no label has no form in a file, and only the simulator heeds it. It carries all
	// that its nodes send, before their links do.
	Label    string
	Modem    Modem
	Nodes    []int // that send on it
	KbitPerS float64
	Queue    int // the frames that each node's modem holds
	Frame    int // the longest frame of a serial radio, or 0 for UDP
	Airtime  int // the percentage of any hour in which each serial radio may send

	KeyUp time.Duration // how long a transmission holds the channel besides its bytes: TXDELAY and TXTAIL
	Burst int           // the most frames in one transmission; 0 is 1
	// Slot is how long a radio waits between two draws, and how long it needs to notice that another has keyed up. If it is 0,
	// the radios take turns and never collide.
	Slot    time.Duration
	Persist int // a radio that hears no other keys up with a chance of (Persist+1)/256 in each slot
}

// NewMedium has the defaults, and no nodes yet. Its times are those of so many bytes, since a faster modem is also quicker to
// key up and to sense a carrier. At 1,200 bit/s the slot and the persistence are KISS's own defaults.
func NewMedium(label string, modem Modem, kbitPerS float64) Medium {
	const keyUpBytes, slotBytes = 30, 15
	m := Medium{Label: label, Modem: modem, KbitPerS: kbitPerS, Queue: 64, Burst: 1, Persist: 63}
	if modem != Router {
		m.KeyUp, m.Slot = m.Sending(keyUpBytes).Round(time.Microsecond), max(time.Microsecond, m.Sending(slotBytes).Round(time.Microsecond))
	}
	if modem == KISS {
		m.Frame, m.Airtime = 500, 100
	}
	return m
}

// Check says what is wrong with the settings of a medium that has a label.
func (m *Medium) Check() error {
	switch serial := m.Modem == KISS; {
	case !(m.KbitPerS >= leastKbitPerS && m.KbitPerS <= MaxKbitPerS) || serial && m.KbitPerS > mostSerialKbitPerS:
		return fmt.Errorf("a medium has at least %g kbit/s, and one of serial radios at most %d", leastKbitPerS, mostSerialKbitPerS)
	case min(m.KeyUp, m.Slot) < 0 || max(m.KeyUp, m.Slot) > longestKeyUp:
		return fmt.Errorf("a key-up or a slot takes from 0 to %s", longestKeyUp)
	case m.Persist < 0 || m.Persist > 255:
		return errors.New("persist is from 0 to 255")
	case min(m.Burst, m.Queue) < 1 || max(m.Burst, m.Queue) > mostQueued:
		return fmt.Errorf("a burst or a queue has from 1 to %d frames", mostQueued)
	case !serial && (m.Frame != 0 || m.Airtime != 0):
		return errors.New("only a kiss modem has a frame or a limit on airtime")
	case serial && (m.Frame < leastFrame || m.Frame > longestFrame || m.Airtime < 1 || m.Airtime > 100):
		return fmt.Errorf("a frame has from %d to %d bytes, and airtime is from 1 to 100", leastFrame, longestFrame)
	}
	return nil
}

func (m *Medium) String() string {
	text := fmt.Sprintf("%s at %g kbit/s", m.Modem, m.KbitPerS)
	if m.KeyUp > 0 {
		text += fmt.Sprintf(", key-up %s", m.KeyUp.Round(time.Millisecond))
	}
	if m.Slot > 0 {
		return text + fmt.Sprintf(", slot %s, persist %d", m.Slot.Round(time.Millisecond), m.Persist)
	}
	return text + ", no collisions"
}

// HalfDuplex reports whether both directions of its links are on it, in place of their own rates.
func (m *Medium) HalfDuplex() bool { return m.Modem != Router }

// Overhead is the bytes that it adds to each frame.
func (m *Medium) Overhead() int {
	if m.Frame > 0 {
		return SerialOverhead
	}
	return udpOverhead
}

// Longest is the largest payload that it carries.
func (m *Medium) Longest() int {
	if m.Frame > 0 {
		return m.Frame
	}
	return longestDatagram
}

// Sending is the time of so many bytes. It is never zero.
func (m *Medium) Sending(bytes int) time.Duration {
	return max(1, time.Duration(float64(bytes)*8e6/m.KbitPerS))
}

// LeastTime is how long a datagram must hold the medium. Its size includes IP and UDP headers, which a serial radio leaves out.
func (m *Medium) LeastTime(datagram int) time.Duration {
	payload, burst := max(1, datagram-udpOverhead), max(1, m.Burst)
	frames := (payload + m.Longest() - 1) / m.Longest()
	return m.Sending(payload+frames*m.Overhead()) + time.Duration(frames)*m.KeyUp/time.Duration(burst)
}

// MediumOf is the medium that carries what a node sends on a link, or nil.
func (s *Scenario) MediumOf(l *Link, sender int) *Medium {
	if l.Medium == 0 {
		return nil
	}
	if m := &s.Media[l.Medium-1]; m.HalfDuplex() || m.Nodes[0] == sender {
		return m
	}
	return nil
}

// LinksOnMedia lists the links that name each medium.
func (s *Scenario) LinksOnMedia() [][]int {
	links := make([][]int, len(s.Media))
	for i, l := range s.Links {
		if l.Medium > 0 {
			links[l.Medium-1] = append(links[l.Medium-1], i)
		}
	}
	return links
}

// Share puts links on a new medium. Those of a Router must have an end in common.
func (s *Scenario) Share(m Medium, links []int) {
	m.Nodes = s.senders(m.Modem, links)
	s.Media = append(s.Media, m)
	for _, link := range links {
		s.Links[link].Medium = len(s.Media)
	}
}

// senders are the ends of a medium's links. For a Router that is only the end which all have: A if there is one link, and none
// if they have none in common.
func (s *Scenario) senders(modem Modem, links []int) (nodes []int) {
	if modem != Router {
		for _, link := range links {
			nodes = append(nodes, s.Links[link].A, s.Links[link].B)
		}
		return slices.Compact(slices.Sorted(slices.Values(nodes)))
	}
	for _, end := range s.Links[links[0]].Ends() {
		if !slices.ContainsFunc(links, func(link int) bool { return s.Links[link].A != end && s.Links[link].B != end }) {
			return []int{end}
		}
	}
	return nil
}

// ToldRate is the nominal rate that a link's ends have in their settings, or 0 for none. That of a serial radio is in its address.
func (s *Scenario) ToldRate(l *Link) int {
	if l.Medium > 0 && s.Media[l.Medium-1].Modem != Bridge {
		return 0
	}
	return l.KbitPerS
}

//go:build linux

package udprelay

import (
	"bytes"
	"container/heap"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// offersWaiting is the most frames that wait for a medium's goroutine to look at them.
const offersWaiting = 4096

// A Medium is a channel that some links share.
type Medium struct {
	scenario.Medium
	Links []int // by their places in Config.Links
}

// A medium is a goroutine that plays a radio.Medium in real time. Frames there take milliseconds, so Go's timers will do.
type medium struct {
	relay    *Relay
	air      *radio.Medium[*direction]
	offers   chan offer
	modems   map[int]*modem // by node; only for serial radios
	inFlight flights
}

type offer struct {
	way    *direction
	packet []byte
}

func (r *Relay) openMedium(config Medium, meter *radio.Meter, seed uint64) error {
	if !slices.ContainsFunc(config.Nodes, r.isHere) {
		return nil
	}
	if slices.ContainsFunc(config.Nodes, func(node int) bool { return !r.isHere(node) }) {
		return fmt.Errorf("the nodes on the medium %q are on several machines: put them in one town, or use one machine", config.Label)
	}
	m := &medium{relay: r, air: radio.NewMedium[*direction](config.Medium, seed), offers: make(chan offer, offersWaiting), modems: map[int]*modem{}}
	m.air.Meter, r.media = meter, append(r.media, m)
	for _, link := range config.Links {
		for _, way := range r.directions[link] {
			if way == nil {
				continue
			}
			if way.channel.Meter = nil; slices.Contains(config.Nodes, way.from) {
				way.medium, way.shard.shortest = m, 0 // it is not told when the kernel queued a packet, so it must have each at once
			}
			if config.Modem == scenario.KISS {
				if err := m.plug(way, seed); err != nil {
					return errors.Join(errors.New("opening a pseudo-terminal for a radio"), err)
				}
			}
		}
	}
	return nil
}

// offer never waits, and reports whether the medium has taken the packet.
func (m *medium) offer(way *direction, packet []byte) bool {
	select {
	case m.offers <- offer{way, bytes.Clone(packet)}:
		return true
	default:
		return false
	}
}

func (m *medium) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for !m.relay.closing.Load() {
		select {
		case o := <-m.offers:
			m.take(m.catchUp(), o)
		case <-timer.C:
		}
		now := m.catchUp()
		next, _ := m.air.Next()
		if len(m.inFlight) > 0 {
			next = min(next, m.inFlight[0].arrival)
		}
		timer.Reset(min(next-now, longestSleep))
	}
}

// catchUp does all that is due, each step at its own time, so that being late costs the channel no capacity.
func (m *medium) catchUp() (now time.Duration) {
	now = m.relay.Clock(time.Now())
	for at, _ := m.air.Next(); at <= now; at, _ = m.air.Next() {
		if f, ended := m.air.Step(); ended {
			m.leaveAir(at, f)
		}
	}
	for len(m.inFlight) > 0 && m.inFlight[0].arrival <= now {
		m.deliver(heap.Pop(&m.inFlight).(*flight))
	}
	return now
}

func (m *medium) take(now time.Duration, o offer) {
	switch sender := slices.Index(m.air.Nodes, o.way.from); {
	case len(o.packet) > m.air.Longest():
		o.way.locked(func(c *radio.Channel) { c.Counters.Oversize++ })
	case m.air.Full(sender):
		o.way.locked(func(c *radio.Channel) { c.Counters.Overflow++ })
		m.air.Meter.Dropped(now)
	default:
		m.air.Offer(now, sender, o.packet, o.way)
	}
}

func (m *medium) leaveAir(now time.Duration, f radio.Frame[*direction]) {
	ways, cross := []*direction{f.Tag}, (*radio.Channel).Send
	if m.air.HalfDuplex() {
		f.Tag.locked(func(c *radio.Channel) { c.Count(f.Packet, len(f.Packet)+m.air.Overhead()) })
		cross = (*radio.Channel).Carry
	}
	if f.Collided {
		return
	}
	if sender := m.modems[f.Tag.from]; sender != nil {
		ways = sender.hearers
	}
	for _, way := range ways {
		way.locked(func(c *radio.Channel) {
			arrivals, copies := cross(c, now, f.Packet)
			for _, arrival := range arrivals[:copies] {
				heap.Push(&m.inFlight, &flight{arrival, way, f.Packet})
			}
		})
	}
}

func (m *medium) deliver(f *flight) {
	f.way.locked(func(c *radio.Channel) {
		switch hearer := m.modems[f.way.to]; {
		case c.Cut:
		case hearer != nil:
			hearer.hear(f.packet)
		case m.relay.pass(f) != nil:
			f.way.shard.health.Overflows++
		}
	})
}

func (d *direction) locked(do func(*radio.Channel)) {
	d.shard.mu.Lock()
	defer d.shard.mu.Unlock()
	do(&d.channel)
}

package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// A new home is written to after a random part of this, so that a landmark's death causes no rush,
	// and a landmark that is only gone for a moment causes nothing.
	newHomeJitter = 2 * time.Second
	// Retries double from the first wait to the last.
	firstRegisterWait = 2 * time.Second
	lastRegisterWait  = 8 * time.Second
	lastSpareWait     = 20 * time.Second // once one home has the record
	// A full shelf drops records unannounced, so they are registered again at about this interval.
	refreshEvery = time.Hour
	// Former homes are remembered, so that nothing need be sent when a partition heals.
	homesRemembered = 3 * homes
)

type registration struct {
	home    wire.ID
	version uint64 // that it has confirmed
	sendAt  time.Duration
	wait    time.Duration
}

type registrar struct {
	era       uint64
	record    Record
	encoded   []byte
	least     uint64 // the next version must be above this
	homes     []registration
	refreshAt time.Duration
	settled   bool
}

// SetEra says what to publish as this node's era. Until then the node has no record.
func (d *Directory) SetEra(now time.Duration, era uint64) {
	if era != d.registrar.era {
		d.registrar.era = era
		d.reviewSoon(now)
	}
}

// ownRecord returns this node's encoded record, signing a new version if need be. It is nil until the era is known.
func (d *Directory) ownRecord() []byte {
	g := &d.registrar
	if g.era != 0 && (g.record.Era != g.era || g.record.Anchors != d.Anchors() || g.record.Version <= g.least) {
		g.record = Record{Certificate: d.self.Certificate, Anchors: d.Anchors(), Era: g.era, Version: max(g.record.Version, g.least) + 1}
		g.encoded = g.record.signed(d.self.Keys)
		for i := range g.homes {
			g.homes[i].sendAt, g.homes[i].wait = 0, firstRegisterWait
		}
	}
	return g.encoded
}

// register keeps this node's record at its homes, and returns when to look again.
func (d *Directory) register(now time.Duration) time.Duration {
	g := &d.registrar
	g.settled = false
	if d.Anchors() == (relay.Anchors{}) || d.ownRecord() == nil {
		return wire.Never
	}
	if g.refreshAt <= now {
		g.homes, g.refreshAt = nil, now+refreshEvery+d.jitter(refreshEvery)
	}
	g.settled = true
	again, holdBack, longestWait := g.refreshAt, false, lastRegisterWait
	for _, home := range d.nearestHomes(d.id) {
		h := registration{home: home, wait: firstRegisterWait}
		if i := slices.IndexFunc(g.homes, func(h registration) bool { return h.home == home }); i >= 0 {
			h = g.homes[i]
			g.homes = slices.Delete(g.homes, i, i+1)
		} else {
			h.sendAt = now + d.jitter(newHomeJitter)
		}
		if h.version != g.record.Version {
			// One record is enough to be found by. When all nodes register at once, each waits with its next,
			// further home until the last has answered or been tried several times.
			if h.sendAt <= now && !holdBack {
				d.send(now, relay.Address{ID: home}, message{verb: verbRegister, record: g.encoded})
				h.sendAt, h.wait = now+d.roundTrip(home)+h.wait+d.jitter(h.wait/2), min(2*h.wait, longestWait)
			}
			if g.settled = false; !holdBack {
				again = min(again, h.sendAt)
			}
			holdBack = holdBack || h.wait < lastRegisterWait
		} else {
			longestWait = lastSpareWait
		}
		g.homes = append(g.homes, h) // the current homes go last, and the first are forgotten
	}
	g.homes = slices.Delete(g.homes, 0, max(0, len(g.homes)-homesRemembered))
	return again
}

func (d *Directory) hearRegistered(now time.Duration, m message) bool {
	g := &d.registrar
	i := slices.IndexFunc(g.homes, func(h registration) bool { return h.home == m.subject })
	if i < 0 || m.version != g.record.Version {
		return true
	}
	d.reviewSoon(now)
	if len(m.record) == 0 {
		g.homes[i].version = m.version
		return true
	}
	// The home holds a record from before a restart. Only this node's own signature can make it skip versions.
	old, err := parseRecord(m.record)
	if err != nil || old.Certificate != d.self.Certificate || !old.genuine(d.self.Authority) {
		return false
	}
	g.least = max(g.least, old.Version)
	return true
}

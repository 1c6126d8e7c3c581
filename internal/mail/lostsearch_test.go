package mail

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// TestLostDiskSearch aims at one lost disk. Its node starts with its keepers away, and has one client that keeps its cursors.
// Receipts are lost, and datagrams are replayed up to minutes late. It takes the flags of [TestFaultSearch].
func TestLostDiskSearch(t *testing.T) {
	t.Run("destination", func(t *testing.T) { eachSeed(t, func(t *testing.T, seed uint64) { searchLostDisk(t, seed, false) }) })
	t.Run("sender", func(t *testing.T) { eachSeed(t, func(t *testing.T, seed uint64) { searchLostDisk(t, seed, true) }) })
}

func TestLostDiskSeedsThatOnceFailed(t *testing.T) {
	searchLostDisk(t, 5572, false)   // an entry was freed before the record of its taking came
	searchLostDisk(t, 2620, true)    // a repeat to oneself arrived after its first try had expired
	searchLostDisk(t, 7910, true)    // the same, to another node and after a restart
	searchLostDisk(t, 7711615, true) // a majority lacked a letter to oneself that a client had read
	searchLostDisk(t, 9509, true)    // a repeat expired, a boot after its first try was erased
	searchLostDisk(t, 609223, false) // a keeper's record made an earlier stream current again
}

func searchLostDisk(t *testing.T, seed uint64, atSender bool) {
	links := [][][2]int{
		{{0, 1}, {0, 2}, {0, 3}, {3, 4}, {1, 4}, {2, 4}},
		{{0, 1}, {0, 2}, {0, 3}, {0, 5}, {0, 6}, {3, 4}, {5, 4}, {6, 4}},
		{{0, 1}, {1, 4}, {2, 4}, {3, 4}},
	}[seed%3]
	n := []int{5, 7, 5}[seed%3]
	s := newSearch(t, seed, n, links)
	x, far := s.nodes[0], s.nodes[4]
	const page = 0x15        // a part of a keeper's copy
	stall, deaf := -1, false // pages until copies stop; whether mail is kept from x
	s.filter = func(from, to *station, d *post.Datagram) bool {
		if isMail(d) {
			s.heard[to] = append(s.heard[to], *d)
			return (!s.mute[from] || d.Payload[0] != kindReceipt) && !(deaf && to == x)
		}
		if to == x && d.Payload[0] == page && stall >= 0 {
			if stall == 0 {
				return false
			}
			stall--
		}
		return true
	}
	x.snapshot, x.hoarding = x.Clone(), s.chance(0.2)
	if s.chance(0.5) {
		s.loss, s.duplication, s.lateness = 0.2*s.rand.Float64(), 0.2*s.rand.Float64(), 0.1*s.rand.Float64()
	}
	mail := func() {
		from, to := far, x
		if s.chance(0.1) {
			from = x
		} else if atSender {
			from, to = x, far
		}
		if from.box == nil {
			return
		}
		s.send(from, to, []time.Duration{time.Second, 5 * time.Second, 40 * time.Second, time.Hour}[s.rand.IntN(4)])
	}
	some := func() {
		var up []int
		for _, f := range x.friends {
			if s.chance(0.4) {
				up = append(up, f)
			}
		}
		x.reachOnly(up...)
	}
	step := func() {
		switch roll := s.rand.IntN(100); {
		case roll < 40:
			mail()
		case roll < 48:
			s.mute[x] = !s.mute[x]
			s.mute[far] = atSender && s.chance(0.5)
		case roll < 52:
			deaf = !deaf && s.chance(0.6)
		case roll < 60:
			if x.away = s.chance(0.6); !x.away {
				x.do(x.reconnect)
			}
		case roll < 65:
			x.restart(s.upTo(2*time.Second), func() {})
		case roll < 69:
			far.restart(s.upTo(2*time.Second), func() {})
		case roll < 76:
			some()
		case roll < 79:
			stall = s.rand.IntN(60) - 10
		case roll < 81:
			x.full = !x.full && s.chance(0.4)
		case roll < 83:
			if !x.damaged {
				x.snapshot = x.Clone()
			}
		case roll < 90:
			node := []*station{x, far}[s.rand.IntN(2)]
			for range min(10, len(s.heard[node])) {
				node.receiveAfter(s.upTo(time.Second), s.heard[node][s.rand.IntN(len(s.heard[node]))])
			}
		case roll < 93 && atSender && len(s.offers) > 0:
			if m := s.offers[s.rand.IntN(len(s.offers))]; m.err == nil && m.ID != "" {
				again := *m
				again.try()
			}
		}
		s.run(s.upTo([]time.Duration{50 * ms, time.Second, 8 * time.Second}[s.rand.IntN(3)]))
	}
	if s.chance(0.5) {
		for range 30 {
			step()
		}
	}
	x.full, deaf, stall = false, false, -1
	if s.chance(0.7) {
		x.reachOnly(x.friends...)
		s.run(5 * time.Second)
	}
	x.away, s.mute[x] = s.chance(0.7), s.chance(0.7)
	for range 1 + s.rand.IntN(10) {
		mail()
		s.run(s.upTo(300 * ms))
		x.away = x.away || s.chance(0.3)
	}
	keepers := x.box.Status().Keepers
	x.kill()
	s.lostAt[x] = s.now
	for name := range x.alone {
		s.erased[[2]*station{s.find(name), x}] = s.now
	}
	[]func(){x.wipe, x.wipe, x.rollBack, func() { x.damage(0.3) }}[s.rand.IntN(4)]()
	erased := len(x.friends) == 1 && s.chance(0.7)
	if erased {
		s.nodes[1].restart(0, s.nodes[1].wipe)
	} else if len(x.friends) > 1 {
		others := slices.DeleteFunc(slices.Clone(x.friends), func(f int) bool { return slices.Contains(keepers, s.nodes[f].name) })
		x.reachOnly(others[len(others)-1])
	}
	if s.chance(0.3) {
		s.stepClock(x)
	}
	x.away = s.chance(0.2)
	x.start()
	s.mute[x] = s.chance(0.2)
	s.run(s.upTo(20 * time.Second))
	for range 40 {
		step()
	}
	stall, deaf = -1, false
	s.mend()
	s.run(time.Hour + time.Minute)
	s.judgeLostDisk(x, far, erased)
}

// judgeLostDisk asks only that the answers be true. erased says that x lost its only keeper's copy too.
func (s *search) judgeLostDisk(x, far *station, erased bool) {
	t, last := s.t, map[*station]int{}
	for _, got := range append(x.read, far.read...) {
		i := s.offerOf(got)
		m := s.offers[i]
		if i < last[m.from] && m.from != m.to && m.arrivals() == 1 && !s.predatesLoss(m, x) {
			t.Errorf("%s arrived out of order", m.ID)
		}
		if m.from != m.to {
			last[m.from] = max(i, last[m.from])
		}
	}
	for _, m := range s.offers {
		if !m.answered || m.err != nil || s.forgettable(m) || s.erasable(m) || erased && m.from == x && m.to == x {
			continue
		}
		n, state := m.arrivals(), m.state()
		said := func(f func(seen) bool) bool { return slices.ContainsFunc(m.from.outcomes[m.ID], f) }
		switch {
		case n > 1:
			t.Errorf("%s arrived twice", m.ID)
		case n > 0 && (state == "expired" || said(func(o seen) bool { return o.Reason == Expired })):
			t.Errorf("%s was called expired, and arrived", m.ID)
		case n == 0 && state == "delivered" && !erased:
			t.Errorf("%s was called delivered, and never arrived", m.ID)
		case state == "pending" || state == "unconfirmed":
			t.Errorf("%s never settled", m.ID)
		}
	}
}

package mail

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

var (
	seeds     = flag.Uint64("seeds", 300, "how many seeds the fault search tries")
	firstSeed = flag.Uint64("seed", 1, "its first seed")
)

// A search is one random run. Faults and offers come for a while; then all is mended, and the record is judged.
type search struct {
	*world
	links    [][2]int
	fragile  map[*station]bool // may lose their disks; no two are friends, so a copy always survives
	lostAt   map[*station]time.Duration
	erased   map[[2]*station]time.Duration // when a destination last lost its only record of mail from a sender
	mute     map[*station]bool             // their receipts are lost
	heard    map[*station][]post.Datagram  // all mail that was sent to them
	disowned map[[2]*station]time.Duration // when a destination last told a sender that it lacks an era or old verdicts
	skewed   map[*station]bool
	leaptAt  map[*station]time.Duration // when their clocks last went forward
	offers   []*sending
}

// TestFaultSearch mixes every fault at random. MAIL_TRACE=1 with -seed N -seeds 1 prints a run.
func TestFaultSearch(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) { runSearch(t, seed) })
}

func eachSeed(t *testing.T, run func(*testing.T, uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

func TestTheSameSeedGivesTheSameRun(t *testing.T) {
	record := func() (ids string) {
		for _, m := range runSearch(t, 7).offers {
			ids += fmt.Sprint(m.ID, m.acceptedAt, m.from.outcomes[m.ID])
		}
		return ids
	}
	if first, second := record(), record(); first != second {
		t.Fatal("two runs differ")
	}
}

func newSearch(t *testing.T, seed uint64, n int, links [][2]int) *search {
	s := &search{world: newWorld(t, seed, n, links...), links: links}
	s.fragile, s.disowned, s.skewed = map[*station]bool{}, map[[2]*station]time.Duration{}, map[*station]bool{}
	s.lostAt, s.erased = map[*station]time.Duration{}, map[[2]*station]time.Duration{}
	s.leaptAt = map[*station]time.Duration{}
	s.mute, s.heard = map[*station]bool{}, map[*station][]post.Datagram{}
	return s
}

func runSearch(t *testing.T, seed uint64) *search {
	n := 2 + int(seed%5)
	links := line(n)
	for i, l := range clique(n) {
		if seed/5%3 > 0 && seed*0x9e3779b97f4a7c15>>(20+i)&1 == 1 && !slices.Contains(links, l) {
			links = append(links, l)
		}
	}
	s := newSearch(t, seed, n, links)
	s.filter = func(from, to *station, d *post.Datagram) bool {
		if isMail(d) {
			s.heard[to] = append(s.heard[to], *d)
			if c, err := decodeReceipt(d.Payload); err == nil && (!c.owned || c.progress.floor > 0) {
				s.disowned[[2]*station{to, from}] = s.now
			}
		}
		return !s.mute[from] || !isMail(d) || d.Payload[0] != kindReceipt
	}
	for _, i := range s.rand.Perm(n) {
		node := s.nodes[i]
		s.fragile[node] = seed%4 != 0 && !slices.ContainsFunc(node.friends, func(f int) bool { return s.fragile[s.nodes[f]] })
		node.snapshot, node.hoarding = node.Clone(), s.chance(0.2)
	}
	if s.chance(0.7) {
		s.loss, s.duplication, s.lateness = 0.2*s.rand.Float64(), 0.2*s.rand.Float64(), 0.1*s.rand.Float64()
	}
	pace := []time.Duration{30 * ms, 300 * ms, 3 * time.Second}[s.rand.IntN(3)]
	for range 150 {
		if s.act(); seed%2 == 1 && s.chance(0.2) {
			s.harass()
		}
		if s.run(s.upTo(pace)); s.chance(0.02) {
			s.run(s.upTo(30 * time.Second))
		}
	}
	s.mend()
	s.judge()
	return s
}

func (s *search) pick() *station { return s.nodes[s.rand.IntN(len(s.nodes))] }

func (s *search) send(from, to *station, deadline time.Duration) *sending {
	size := s.rand.IntN(300)
	if s.chance(0.1) {
		size = s.rand.IntN(MaxBody / (1 + s.rand.IntN(20)))
	}
	label := fmt.Sprintf("%d:", len(s.offers))
	body := []byte(label + strings.Repeat(label, size/len(label)))
	m := from.offer(to, Offer{Body: body[:min(len(body), MaxBody)], Deadline: deadline, IdempotencyKey: label})
	s.offers = append(s.offers, m)
	return m
}

func (s *search) act() {
	node := s.pick()
	switch roll := s.rand.IntN(100); {
	case node.box == nil:
		s.revive(node)
	case roll < 55:
		to := s.pick()
		for range 1 + s.rand.IntN(3) {
			s.send(node, to, []time.Duration{time.Second, 5 * time.Second, time.Hour, time.Hour}[s.rand.IntN(4)])
		}
	case roll < 67:
		s.after(s.upTo(100*ms), func() {
			if node.box != nil {
				node.kill()
			}
		})
		s.run(100 * ms)
	case roll < 82:
		l := s.links[s.rand.IntN(len(s.links))]
		s.setCut(l[0], l[1], !s.cut[l] && s.chance(0.6))
	case roll < 87:
		s.logf("%s is copied", node.name)
		if !node.damaged {
			node.snapshot = node.Clone()
		}
	case roll < 92:
		node.full = !node.full && s.chance(0.4)
		s.logf("%s full=%v", node.name, node.full)
	case roll < 94:
		s.stepClock(node)
	case s.chance(0.3):
		node.away = true
	default:
		node.comeBack()
	}
}

// harass makes the faults that only streams and eras stand up to: old datagrams, lost receipts, and a lost disk
// among other friends than before.
func (s *search) harass() {
	node := s.pick()
	switch s.rand.IntN(5) {
	case 0, 1:
		for range min(20, len(s.heard[node])) {
			node.receiveAfter(s.upTo(time.Second), s.heard[node][s.rand.IntN(len(s.heard[node]))])
		}
	case 2:
		s.mute[node] = !s.mute[node]
		s.logf("%s mute=%v", node.name, s.mute[node])
	case 3:
		node.reachOnly(node.friends[s.rand.IntN(len(node.friends))])
	case 4:
		if node.box != nil {
			node.kill()
		}
		for _, f := range node.friends {
			s.setCut(node.index, f, node.linkUp[f] && s.chance(0.7))
		}
		s.revive(node)
		s.run(s.upTo(2 * historyPatience))
	}
}

func (s *search) stepClock(node *station) {
	before := node.skew
	node.skew = []time.Duration{0, 24 * time.Hour, -24 * time.Hour, -60 * 365 * 24 * time.Hour}[s.rand.IntN(4)]
	if s.skewed[node] = true; node.skew > before {
		s.leaptAt[node] = s.now
	}
	s.logf("%s skew=%v", node.name, node.skew)
}

func (s *search) revive(node *station) {
	if s.fragile[node] && s.chance(0.5) {
		s.lostAt[node] = s.now
		for name := range node.alone {
			s.erased[[2]*station{s.find(name), node}] = s.now
		}
		[]func(){node.wipe, node.rollBack, node.rollBack, func() { node.damage(0.2) }}[s.rand.IntN(4)]()
	}
	if s.chance(0.05) {
		s.stepClock(node)
	}
	node.start()
}

func (s *search) mend() {
	s.logf("all is mended")
	s.loss, s.lateness = 0, 0
	clear(s.mute)
	for _, l := range s.links {
		s.setCut(l[0], l[1], false)
	}
	for _, node := range s.nodes {
		if node.full = false; node.box == nil {
			node.start()
		}
		node.comeBack()
	}
	s.run(30 * time.Second)
}

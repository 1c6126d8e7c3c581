package mail

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	disk "harborline.example/voltmesh/internal/olddisk"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

const ms = time.Millisecond

var tracing = os.Getenv("MAIL_TRACE") != ""

// A world is a few boxes joined by a pretend post office, in virtual time.
type world struct {
	t      testing.TB
	rand   *rand.Rand
	now    time.Duration
	agenda timers[*happening]
	nodes  []*station
	cut    map[[2]int]bool

	loss, duplication, lateness float64 // shares of datagrams
	delay                       time.Duration
	filter                      func(from, to *station, d *post.Datagram) (pass bool)
	afterEvent                  func()
}

type happening struct {
	timer
	run func()
}

// A station is one node: its disk, its box while it runs, and its client.
type station struct {
	w       *world
	index   int
	name    identity.Name
	self    identity.Self
	friends []int

	*disk.Memory
	snapshot *disk.Memory
	full     bool
	damaged  bool
	commits  int
	skew     time.Duration
	frozen   bool

	box       *Box
	life      int
	alarm     happening
	linkUp    map[int]bool
	known     map[identity.Name]uint64 // addresses, with their eras
	published []uint64                 // eras, oldest first
	blind     bool                     // in some boot
	hid       bool                     // it has used a hidden era
	alone     map[identity.Name]bool   // senders for whose mail it has vouched, though no keeper has it
	traced    string
	client
}

// newWorld starts n nodes that are linked in the given pairs, and lets them catch up.
func newWorld(t testing.TB, seed uint64, n int, links ...[2]int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 1)), cut: map[[2]int]bool{}, delay: 30 * ms}
	for i := range n {
		s := &station{w: w, index: i, name: identity.Name(fmt.Sprint("n", i)), Memory: &disk.Memory{}, alone: map[identity.Name]bool{}}
		s.self = identity.Self{Keys: identity.NewKeys(identity.Seed{byte(i)}), Certificate: identity.Certificate{Name: s.name}}
		s.alarm.run = func() { s.do(func() {}) }
		w.nodes = append(w.nodes, s)
	}
	for _, l := range links {
		w.nodes[l[0]].friends = append(w.nodes[l[0]].friends, l[1])
		w.nodes[l[1]].friends = append(w.nodes[l[1]].friends, l[0])
	}
	for _, s := range w.nodes {
		s.start()
	}
	w.run(2 * time.Second)
	return w
}

func line(n int) (links [][2]int) {
	for i := 1; i < n; i++ {
		links = append(links, [2]int{i - 1, i})
	}
	return links
}

func clique(n int) (links [][2]int) {
	for i := range n {
		for j := range i {
			links = append(links, [2]int{j, i})
		}
	}
	return links
}

func (w *world) logf(format string, args ...any) {
	if tracing {
		fmt.Printf("%10.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) after(d time.Duration, run func()) { w.agenda.set(&happening{run: run}, w.now+d) }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) run(d time.Duration) {
	end := w.now + d
	for still := 0; w.agenda.next() <= end; still++ {
		h := w.agenda.pop()
		if h.at > w.now {
			w.now, still = h.at, 0
		}
		if still > 1e6 {
			w.t.Fatal("time stands still")
		}
		if h.run(); w.afterEvent != nil {
			w.afterEvent()
		}
	}
	w.now = end
}

func (w *world) works(a, b int) bool {
	return w.nodes[a].box != nil && w.nodes[b].box != nil && !w.cut[[2]int{min(a, b), max(a, b)}]
}

// hops is the length of the shortest working path, or -1.
func (w *world) hops(from, to int) int {
	distance := slices.Repeat([]int{-1}, len(w.nodes))
	distance[from] = 0
	for queue := []int{from}; len(queue) > 0; queue = queue[1:] {
		for _, f := range w.nodes[queue[0]].friends {
			if distance[f] < 0 && w.works(queue[0], f) {
				distance[f], queue = distance[queue[0]]+1, append(queue, f)
			}
		}
	}
	return distance[to]
}

func (w *world) setCut(a, b int, cut bool) {
	w.logf("link n%d-n%d cut=%v", a, b, cut)
	w.cut[[2]int{min(a, b), max(a, b)}] = cut
	w.nodes[a].notice(b)
	w.nodes[b].notice(a)
}

// notice tells the box about a link, a little after it changed.
func (s *station) notice(friend int) {
	w, wait := s.w, 20*ms+s.w.upTo(300*ms)
	if !w.works(s.index, friend) {
		wait = w.upTo(3 * time.Second)
	}
	s.later(wait, func() {
		if up := w.works(s.index, friend); up != s.linkUp[friend] {
			s.linkUp[friend] = up
			s.box.LinkChanged(w.now, w.nodes[friend].name, up, time.Duration(10+5*friend)*ms)
		}
	})
}

// later runs something in this life of the node.
func (s *station) later(d time.Duration, run func()) {
	life := s.life
	s.w.after(d, func() {
		if s.life == life {
			s.do(run)
		}
	})
}

// do is one event at a running node.
func (s *station) do(event func()) {
	if s.box == nil {
		return
	}
	event()
	if next := s.box.Advance(s.w.now); next == wire.Never {
		s.w.agenda.stop(&s.alarm)
	} else {
		s.w.agenda.set(&s.alarm, max(next, s.w.now))
	}
	if era, known := s.box.Era(); known && !slices.Contains(s.published, era) {
		s.published = append(s.published, era)
	}
	s.blind = s.blind || s.box.phase != catchingUp && !s.box.sure(s.box.history)
	if tracing {
		b := s.box
		if state := fmt.Sprintf("phase %d %v keepers %v boot %x owns %x", b.phase, b.history, b.store.Keepers(), b.self.boot, b.self.owned); state != s.traced {
			s.traced = state
			s.w.logf("%s state %s", s.name, state)
		}
	}
	s.hid = s.hid || s.box.current.hidden()
	s.poll()
	if s.box.store.Covered() {
		clear(s.alone)
	}
}

func (s *station) start() {
	w := s.w
	config := Config{Self: s.self, Damaged: s.damaged}
	binary.BigEndian.PutUint64(config.Random[:], w.rand.Uint64())
	for _, f := range s.friends {
		config.Friends = append(config.Friends, w.nodes[f].name)
	}
	box, err := New(w.now, config, s, s)
	if err != nil {
		w.t.Fatal(err)
	}
	w.logf("%s starts", s.name)
	s.box, s.linkUp, s.known = box, map[int]bool{}, map[identity.Name]uint64{}
	s.do(s.reconnect)
	for _, f := range s.friends {
		s.notice(f)
		w.nodes[f].notice(s.index)
	}
}

// kill cuts the power. The batch in flight may or may not have reached the disk.
func (s *station) kill() {
	s.w.logf("%s is killed", s.name)
	if s.InFlight() && !s.full && s.w.chance(0.5) {
		s.Complete()
	}
	s.Drop()
	s.box, s.inboxGrew, s.outcomesGrew = nil, false, false
	s.life++
	for _, f := range s.friends {
		s.w.nodes[f].notice(s.index)
	}
}

func (s *station) restart(down time.Duration, meanwhile func()) {
	s.kill()
	meanwhile()
	s.w.run(down)
	s.start()
}

func (s *station) wipe() {
	s.w.logf("%s is wiped", s.name)
	s.Memory = &disk.Memory{}
}

func (s *station) rollBack() {
	s.w.logf("%s is rolled back", s.name)
	s.Memory = s.snapshot.Clone()
}

// damage loses each record with that chance.
func (s *station) damage(share float64) {
	s.w.logf("%s is damaged", s.name)
	var lost []disk.Change
	for key := range s.Scan("", "") {
		if s.w.chance(share) {
			lost = append(lost, disk.Change{Key: key})
		}
	}
	s.Memory.Commit(lost)
	s.Complete()
	s.damaged = true
}

func (s *station) Commit(changes []disk.Change) {
	s.Memory.Commit(changes)
	s.commits++
	s.later(5*ms+s.w.upTo(ms), func() {
		if s.full {
			s.Drop()
			s.box.Synced(s.w.now, errors.New("no space left on device"))
			return
		}
		s.Complete()
		s.damaged = false
		s.box.Synced(s.w.now, nil)
	})
}

func (s *station) Wall() time.Time {
	epoch := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	if s.frozen {
		return epoch
	}
	return epoch.Add(s.w.now + s.skew)
}

func (s *station) InboxGrew()    { s.inboxGrew = true }
func (s *station) OutcomesGrew() { s.outcomesGrew = true }

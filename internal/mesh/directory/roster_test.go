package directory

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

const rosterSize, rosterStep = 5000, 1 << 30

// A vigil is a desk that watches a roster at its own landmark.
type vigil struct {
	*desk
	listed map[wire.ID]bool
	now    time.Duration
	size   wire.ID
	loss   float64
	dice   *rand.Rand
}

func newVigil(seed uint64) *vigil {
	v := &vigil{size: rosterSize, desk: newDesk(), listed: map[wire.ID]bool{}, dice: rand.New(rand.NewPCG(seed, 0))}
	v.anchoring.candidates = []anchor{{id: 7}}
	v.arrive(rosterSize + 1)
	v.Watch(0, v)
	return v
}

func (v *vigil) Next(from wire.ID) (wire.ID, bool) {
	n := max(1, (from+rosterStep-1)/rosterStep)
	return n * rosterStep, n <= v.size
}
func (v *vigil) SetListed(_ time.Duration, id wire.ID, listed bool) { v.listed[id] = listed }
func (v *vigil) Listed(id wire.ID) bool                             { return v.listed[id] }

func (v *vigil) arrive(n wire.ID) {
	v.copyLine(n*rosterStep, nil, true)
	v.book.noteArrivals(v.now, []line{lineOf(n*rosterStep, present)})
}

// run returns how many packets the watch has sent.
func (v *vigil) run(lasting time.Duration) (packets int) {
	for end := v.now + lasting; v.now < end; v.now += 20 * time.Millisecond {
		for v.watch.due() <= v.now {
			v.watch.advance(v.now)
		}
		for _, m := range v.answers(v.now) {
			if m.verb == verbPoll || m.verb == verbArrivals {
				packets++
			}
			switch {
			case v.dice.Float64() < v.loss:
			case m.verb == verbPoll:
				v.book.clerk.hearPoll(v.now, relay.Address{ID: 7}, m)
			case m.verb == verbArrivals:
				v.book.clerk.hearAskArrivals(v.now, relay.Address{ID: 7}, m)
			case m.verb == verbListed:
				v.hearListed(v.now, m)
			}
		}
	}
	return packets
}

func TestARosterComesToCostOneQuestionAndStillHearsOfArrivals(t *testing.T) {
	v := newVigil(1)
	v.run(time.Minute)
	if packets := v.run(10 * followGap); packets != 10 {
		t.Errorf("%d packets", packets)
	}
	v.arrive(77)
	if v.run(followGap + time.Second); !v.listed[77*rosterStep] || v.listed[78*rosterStep] {
		t.Error("the arrival is missed, or another is listed")
	}
	if v.Unwatch(v); v.run(time.Minute) > 0 {
		t.Error("it asks on")
	}
}

func TestARosterIsPolledUntilLossesAreMadeGood(t *testing.T) {
	for seed := range uint64(5) {
		v := newVigil(seed)
		v.loss = 0.4
		for n := wire.ID(1); n <= rosterSize; n += 100 {
			v.copyLine(n*rosterStep, nil, true)
		}
		v.run(5 * time.Minute)
		packets := v.run(followGap)
		maps.DeleteFunc(v.listed, func(id wire.ID, listed bool) bool { return !listed || id%rosterStep != 0 || id > rosterSize*rosterStep })
		if len(v.listed) != rosterSize/100 || packets != 1 {
			t.Errorf("seed %d: %d are listed, and %d packets go on", seed, len(v.listed), packets)
		}
	}
}

func TestARosterIsPolledAgainIfArrivalsWereMissed(t *testing.T) {
	for name, miss := range map[string]func(*vigil){
		"too many": func(v *vigil) {
			for n := range wire.ID(mostFollowed) {
				v.arrive(2*rosterSize + n)
			}
		},
		"a new book with the same count": func(v *vigil) {
			v.book.clerk.arrivals = arrivals{}
			v.arrive(2 * rosterSize)
		},
	} {
		v := newVigil(1)
		v.run(time.Minute)
		v.arrive(77)
		miss(v)
		if v.run(2 * followGap); !v.listed[77*rosterStep] {
			t.Errorf("after %s, the arrival is missed", name)
		}
	}
}

// An agent that is behind passes on one gap after another, so its follower never reaches the last arrival.
func TestARosterIsPolledWhileGapsKeepComing(t *testing.T) {
	v := newVigil(1)
	v.run(time.Minute)
	v.arrive(77)
	for n := range wire.ID(mostFollowed) {
		v.arrive(2*rosterSize + n)
	}
	for end := v.now + 2*followGap; !v.listed[77*rosterStep]; v.run(time.Millisecond) {
		if v.book.clerk.arrivals.count += 2 * mostFollowed; v.now > end {
			t.Fatal("the arrival is missed")
		}
	}
}

func TestAnOldArrivalListsNoNodeThatHasGoneSince(t *testing.T) {
	v := newVigil(1)
	v.arrive(77)
	v.copyLine(77*rosterStep, nil, false)
	for range 600 {
		if v.run(100 * time.Millisecond); v.listed[77*rosterStep] {
			t.Fatal("it is listed after", v.now)
		}
	}
}

func TestANodeThatArrivesInACrowdIsListedInTime(t *testing.T) {
	arriveInACrowd(t, mostArrivals+1)
	arriveInACrowd(t, 10_000)
}

func TestANodeThatArrivesInAHugeCrowdIsListedInTime(t *testing.T) {
	knownissue.Expect(t, "After a very large alert over a slow link, a home that returns waits")
	arriveInACrowd(t, 20_000)
}

// A round takes as long as that of a sixth as many names on a slow radio.
func arriveInACrowd(t *testing.T, crowd wire.ID) {
	v := newVigil(1)
	v.size = 200_000
	v.run(10 * time.Minute)
	for n := range crowd {
		v.arrive(v.size + n)
	}
	if v.run(30 * time.Second); !v.listed[v.size*rosterStep] {
		t.Error("it is not listed")
	}
}

// A rival is a further roster of a vigil, of so many names from the first on.
type rival struct {
	first, size wire.ID
	urgent      bool
	polled      wire.ID
}

func (r *rival) Next(from wire.ID) (wire.ID, bool) {
	n := max(r.first, (from+rosterStep-1)/rosterStep)
	return n * rosterStep, n < r.first+r.size
}

func (r *rival) SetListed(_ time.Duration, _ wire.ID, listed bool) {
	if !listed {
		r.polled++
	}
}
func (r *rival) Listed(wire.ID) bool { return false }
func (r *rival) Urgent() bool        { return r.urgent }

func TestTheNewestUrgentRosterHasEveryOtherPoll(t *testing.T) {
	// firstRound returns the time that an urgent roster takes, if it comes after so many urgent ones and before as many others.
	firstRound := func(others wire.ID) (took time.Duration, earliest *rival) {
		v, rosters := newVigil(1), []*rival{}
		v.Unwatch(v)
		for n := range 2*others + 1 {
			rosters = append(rosters, &rival{first: (n + 1) * 2 * rosterSize, size: rosterSize, urgent: n <= others})
			v.Watch(0, rosters[n])
		}
		for rosters[others].polled < rosterSize {
			v.run(time.Millisecond)
		}
		return v.now, rosters[0]
	}
	alone, _ := firstRound(0)
	if took, earliest := firstRound(4); took > 2*alone+100*time.Millisecond || earliest.polled == 0 {
		t.Errorf("it took %v alone and %v among others, of which one had %d names polled", alone, took, earliest.polled)
	}
}

package link

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/wire"
)

const ms = time.Millisecond

// An end is one node with one link, which sends numbered parcels.
type end struct {
	*Set
	pair           *pair
	address        Endpoint
	toSend, sent   int
	padding        int
	twice          bool
	acked          int
	got            []uint32
	packets, bytes int
}

// A place is a UDP port on loopback.
type place struct {
	port uint16
	ipv4 bool
}

func (p place) String() string {
	if p.ipv4 {
		return fmt.Sprint("127.0.0.1:", p.port)
	}
	return fmt.Sprint("[::1]:", p.port)
}

func (p place) Transport() Transport {
	if p.ipv4 {
		return Transport{MTU: MaxPacket, Overhead: ipHeaders}
	}
	return Transport{MTU: MaxPacket, Overhead: ipv6Headers}
}

type inFlight struct {
	at       time.Duration
	from, to Endpoint
	packet   []byte
}

// A pair is two ends and the air between them.
type pair struct {
	ends            [2]*end
	now             time.Duration
	dice            *rand.Rand
	delay, jitter   time.Duration
	loss, duplicate float64
	air, overheard  []inFlight
	ahead           func(inFlight) // if set, is called just before each arrival
}

func testSelf(name identity.Name) identity.Self {
	authority, keys := identity.NewKeys(identity.Seed{}), identity.NewKeys(identity.Seed{}.Derive(string(name)))
	return identity.Self{Keys: keys, Certificate: identity.Issue(authority, name, keys.Public()), Authority: authority.Public().Verify}
}

func newPair(seed uint64) *pair {
	p := &pair{dice: rand.New(rand.NewPCG(seed, 0)), delay: 8 * ms}
	p.boot(0)
	p.boot(1)
	return p
}

func (p *pair) boot(i int) {
	names := [2]identity.Name{"left", "right"}
	address := func(i int) Endpoint { return place{port: uint16(1 + i)} }
	e := &end{pair: p, address: address(i)}
	var seed identity.Seed
	binary.BigEndian.PutUint64(seed[:], p.dice.Uint64())
	e.Set, p.ends[i] = NewSet(testSelf(names[i]), seed, e), e
	e.Add(testSelf(names[1-i]).Certificate).Configure(p.now, address(1-i), 1000)
}

func (e *end) Transmit(to Endpoint, packet []byte) {
	p := e.pair
	e.packets, e.bytes = e.packets+1, e.bytes+len(packet)+ipHeaders
	p.overheard = append(p.overheard, inFlight{at: p.now, from: e.address, to: to, packet: bytes.Clone(packet)})
	for again := p.dice.Float64() >= p.loss; again; again = p.dice.Float64() < p.duplicate {
		p.air = append(p.air, inFlight{p.now + p.delay + time.Duration(p.dice.Int64N(int64(p.jitter)+1)), e.address, to, bytes.Clone(packet)})
	}
}

func (e *end) Next(time.Duration, int) (Parcel, time.Duration) {
	if e.sent == e.toSend {
		return Parcel{}, wire.Never
	}
	e.sent++
	return Parcel{Bytes: append(binary.BigEndian.AppendUint32(nil, uint32(e.sent)), "a secret"+strings.Repeat(".", e.padding)...), Twice: e.twice}, 0
}

func (e *end) Deliver(_ time.Duration, _ int, _ uint32, parcel []byte) {
	e.got = append(e.got, binary.BigEndian.Uint32(parcel))
}
func (e *end) Acknowledged(time.Duration, int, any) { e.acked++ }

func (e *end) Pressing(int) bool            { return false }
func (e *end) Lost(time.Duration, int, any) {}
func (e *end) Changed(time.Duration, int)   {}

func (e *end) send(n int) {
	e.toSend += n
	e.Wake(0)
}

func (p *pair) run(d time.Duration) {
	for until := p.now + d; ; {
		slices.SortStableFunc(p.air, func(a, b inFlight) int { return cmp.Compare(a.at, b.at) })
		next := min(p.ends[0].Due(), p.ends[1].Due(), until)
		if len(p.air) > 0 {
			next = min(next, p.air[0].at)
		}
		if p.now = max(p.now, next); p.now == until {
			return
		}
		if len(p.air) > 0 && p.air[0].at <= p.now {
			if p.ahead != nil {
				p.ahead(p.air[0])
			}
			p.hand(p.air[0])
			p.air = p.air[1:]
		}
		p.ends[0].Advance(p.now)
		p.ends[1].Advance(p.now)
	}
}

func (p *pair) hand(f inFlight) {
	for _, e := range p.ends {
		if e.address == f.to {
			e.Receive(p.now, 0, f.from, bytes.Clone(f.packet))
		}
	}
}

func (p *pair) expect(t testing.TB, up bool) {
	t.Helper()
	if a, b := p.ends[0].At(0).State(), p.ends[1].At(0).State(); a.InCircuit() != up || b.InCircuit() != up {
		t.Fatalf("at %s the ends are in states %d and %d", p.now, a, b)
	}
}

func TestEveryParcelArrivesOnceThroughBadAir(t *testing.T) {
	for seed := range uint64(20) {
		p := newPair(seed)
		p.loss, p.duplicate, p.jitter = 0.02*float64(seed), 0.1, 15*ms
		p.run(30 * time.Second)
		p.ends[0].send(500)
		p.ends[1].send(500)
		p.run(time.Minute)
		for _, e := range p.ends {
			if slices.Sort(e.got); len(e.got) != 500 || len(slices.Compact(e.got)) != 500 || e.acked != 500 {
				t.Fatalf("seed %d: %d parcels arrived and %d were acknowledged", seed, len(e.got), e.acked)
			}
		}
		if slices.ContainsFunc(p.overheard, func(f inFlight) bool { return bytes.Contains(f.packet, []byte("a secret")) }) {
			t.Fatal("a parcel crossed in the clear")
		}
	}
}

func TestIdleLinkMeasuresItselfCheaply(t *testing.T) {
	p := newPair(1)
	p.loss = 0.04
	p.run(time.Hour)
	for _, e := range p.ends {
		l := e.At(0)
		if l.Delay() != p.delay || l.Loss() < 0.01 || l.Loss() > 0.08 || l.Deaths > 0 {
			t.Errorf("delay %s, loss %.3f, %d deaths", l.Delay(), l.Loss(), l.Deaths)
		}
		if rate := float64(e.bytes) / 3600; rate > 21 {
			t.Errorf("an idle link sent %.1f bytes a second", rate)
		}
	}
}

func TestSilenceIsDoubtedAtOnceAndGivenUpSoon(t *testing.T) {
	p := newPair(1)
	p.run(time.Minute)
	p.loss = 1
	p.ends[0].send(1)
	l := p.ends[0].At(0)
	if p.run(100 * ms); l.State() != Doubtful {
		t.Fatalf("state %d after 100 ms", l.State())
	}
	if p.run(500 * ms); l.State() != Out {
		t.Fatalf("state %d after 600 ms", l.State())
	}
	p.loss = 0
	p.run(time.Second)
	if p.expect(t, true); len(p.ends[1].got) != 1 {
		t.Fatal("the session did not outlive a short cut")
	}
}

func TestEitherEndCanRestart(t *testing.T) {
	p := newPair(1)
	for i := range 6 {
		p.run(3 * time.Second)
		p.boot(i % 2)
		p.run(500 * ms)
		p.expect(t, true)
	}
}

func TestLossyLinkSoonFindsARestartedFriendWhoCannotDial(t *testing.T) {
	for seed := range uint64(20) {
		p, quiet := newPair(seed), int(seed%2)
		p.delay, p.loss = 150*ms, 0.5
		p.run(3 * time.Minute)
		p.loss, p.overheard = 0, nil
		p.run(3 * time.Second)
		p.boot(quiet)
		p.ends[quiet].At(0).Configure(p.now, nil, 1000)
		p.ends[1-quiet].send(1)
		p.run(5 * time.Second)
		p.expect(t, true)

		packets := p.ends[quiet].packets
		p.hand(p.overheard[slices.IndexFunc(p.overheard, func(f inFlight) bool { return f.packet[0]&kindMask == kindInquiry })])
		if p.ends[quiet].packets != packets {
			t.Fatal("an end with a session answered an inquiry")
		}
	}
}

func TestAPauseDoesNotSlowLaterResends(t *testing.T) {
	p := newPair(1)
	p.delay = 250 * ms
	p.run(10 * time.Second)
	p.delay = 4 * time.Second // each way, so that all is answered 8 s late
	p.ends[0].send(20)
	p.run(7 * time.Second)
	p.delay = 250 * ms
	p.run(1100 * ms)
	if l := p.ends[0].At(0); p.ends[0].acked == 0 || l.meter.timeout() > 3*time.Second {
		t.Errorf("%d parcels were acknowledged, and a lost one would be resent after %s", p.ends[0].acked, l.meter.timeout())
	}
}

func TestALongLossyLinkJoinsSoon(t *testing.T) {
	long.Test(t)
	const runs = 200
	for name, mute := range map[string][]int{"both dial": nil, "the left dials": {1}, "the right dials": {0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var total time.Duration
			for seed := range uint64(runs) {
				p := newPair(seed)
				p.delay, p.loss = 250*ms, 0.5
				for _, i := range mute {
					p.ends[i].At(0).Configure(0, nil, 1000)
				}
				for p.ends[0].At(0).JoinedAt == 0 || p.ends[1].At(0).JoinedAt == 0 {
					if p.now >= 15*time.Second {
						t.Fatalf("seed %d has not joined after %s", seed, p.now)
					}
					p.run(100 * ms)
				}
				total += p.now
			}
			if total/runs > 5*time.Second {
				t.Errorf("both ends joined after %s on average", total/runs)
			}
		})
	}
}

func TestReplayDisturbsNothing(t *testing.T) {
	p := newPair(1)
	p.ends[0].send(10)
	p.run(5 * time.Second)
	for _, f := range slices.Clone(p.overheard) {
		f.from = place{port: 99}
		p.hand(f)
		p.run(30 * ms)
	}
	p.ends[0].send(1)
	p.run(100 * ms)
	if p.expect(t, true); len(p.ends[1].got) != 11 {
		t.Fatalf("%d parcels arrived", len(p.ends[1].got))
	}
}

func TestStrangerGetsNoReply(t *testing.T) {
	p := newPair(1)
	impostor := testSelf("somebody")
	impostor.Certificate.Name = "left"
	p.ends[0].self = impostor
	p.ends[1].At(0).Configure(0, nil, 0)
	p.run(10 * time.Second)
	if e := p.ends[1]; e.packets > 0 || e.BadPackets == 0 {
		t.Fatalf("%d replies, %d counted", e.packets, e.BadPackets)
	}
}

func TestWindowAgreesWithASet(t *testing.T) {
	dice, seen, w := rand.New(rand.NewPCG(1, 1)), map[uint32]bool{}, window{}
	for range 100_000 {
		n := uint32(max(1, int(w.newest)+dice.IntN(600)-400+dice.IntN(100)/99*1000))
		want := !seen[n] && n+windowSize > w.newest
		if seen[n] = true; w.add(n) != want {
			t.Fatalf("add(%d) is not %t with %d the newest", n, want, w.newest)
		}
	}
}

func FuzzReceive(f *testing.F) {
	p := newPair(1)
	p.run(time.Second)
	p.ends[0].At(0).soundRival(p.now, place{port: 77})
	for _, heard := range p.overheard {
		f.Add(heard.packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		p := newPair(1)
		p.run(time.Second)
		for _, e := range p.ends {
			e.Receive(p.now, 0, place{port: 99}, bytes.Clone(packet))
		}
		p.run(time.Second)
		if p.expect(t, true); len(p.ends[0].got)+len(p.ends[1].got) > 0 {
			t.Fatal("a parcel came from nowhere")
		}
	})
}

func TestNodeThatIsWokenLateStillFillsItsLink(t *testing.T) {
	const turn, span = 20 * ms, 2 * time.Second
	p := newPair(1)
	p.run(5 * time.Second)
	sender := p.ends[0]
	sender.send(100_000)
	before := sender.bytes
	for until := p.now + span; p.now < until; p.now += turn {
		air := p.air
		p.air = nil
		for _, f := range air {
			p.hand(f)
		}
		sender.Advance(p.now)
		p.ends[1].Advance(p.now)
	}
	if use := float64(sender.At(0).Airtime(sender.bytes-before)) / float64(span); use < 0.8 || use > 1.05 {
		t.Errorf("the link was %.0f%% used", 100*use)
	}
}

// Both ends dial during the cut, and their session comes back while those dials are on their way.
func TestALongLinkSettlesSoonAfterACutThatItsSessionJustOutlives(t *testing.T) {
	for cut := 3 * time.Second; cut < 9*time.Second; cut += 100 * ms {
		p := newPair(uint64(cut))
		p.delay = 200 * ms
		p.run(10 * time.Second)
		p.delay, p.loss = 600*ms, 1
		p.ends[0].send(1)
		p.ends[1].send(1)
		p.run(cut)
		p.loss = 0
		p.run(8 * time.Second)
		for range 100 {
			p.expect(t, true)
			p.run(100 * ms)
		}
	}
}

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/node"
)

const ms = time.Millisecond

func nameOf(i int) identity.Name { return identity.Name(fmt.Sprint("n", i)) }

// line joins n0, n1 and so on by lossless links with these delays.
func line(delays ...time.Duration) (links []Link) {
	for i, delay := range delays {
		links = append(links, Link{A: nameOf(i), B: nameOf(i + 1), Conditions: radio.Conditions{Delay: delay, KbitPerS: 1000}})
	}
	return links
}

func mustNew(t *testing.T, links []Link, options Options) *Network {
	t.Helper()
	n, err := New(links, options)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestAgendaPopsInOrder(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	var a agenda
	var naive []due
	for step := range uint64(5000) {
		if len(naive) == 0 || dice.IntN(5) < 3 {
			d := due{time.Duration(dice.IntN(50)), dice.Uint64()<<16 | step}
			a.push(d, nil)
			naive = append(naive, d)
			continue
		}
		least := 0
		for i, d := range naive {
			if d.before(naive[least]) {
				least = i
			}
		}
		if got := a.pop().due; got != naive[least] {
			t.Fatalf("step %d: popped %v, want %v", step, got, naive[least])
		}
		naive = slices.Delete(naive, least, least+1)
	}
}

func TestQuickLinksDoNotShortenTheWindow(t *testing.T) {
	links := line(slices.Repeat([]time.Duration{0, ms, 10 * ms}, 100)...)
	for i := range links {
		links[i].KbitPerS = 224_000 // an empty packet takes 1 µs
	}
	n := mustNew(t, links, Options{Workers: 2})
	if want := 10*ms + time.Microsecond; n.window != want {
		t.Errorf("the window is %v, want %v", n.window, want)
	}
	sizes := map[*shard]int{}
	for _, s := range n.stations {
		sizes[s.shard]++
	}
	for _, s := range n.shards {
		if sizes[s] < 36 || sizes[s] > 39 {
			t.Errorf("one of 8 shards has %d of 301 nodes", sizes[s])
		}
	}
	for _, l := range links {
		n.Change(l.A, l.B, func(c *radio.Conditions) { c.Delay /= 2 })
	}
	if want := 5*ms + time.Microsecond; n.window != want {
		t.Errorf("with half the delay the window is %v, want %v", n.window, want)
	}
}

func TestBadLinksAreRefused(t *testing.T) {
	good := radio.Conditions{KbitPerS: 1}
	var star []Link
	for i := range node.MaxFriends + 1 {
		star = append(star, Link{A: "hub", B: nameOf(i), Conditions: good})
	}
	for want, links := range map[string][]Link{
		"own friend": {{A: "a", B: "a", Conditions: good}},
		"twice":      {{A: "a", B: "b", Conditions: good}, {A: "b", B: "a", Conditions: good}},
		"rate":       {{A: "a", B: "b"}},
		"at most":    star,
	} {
		if _, err := New(links, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestPanicReachesTheCallerWithNodeAndTime(t *testing.T) {
	n := mustNew(t, line(ms, ms, ms), Options{Workers: 2})
	n.station("n2").schedule(time.Second, &event{kind: clientActs, act: func() { panic("planted") }})
	defer func() {
		if got := fmt.Sprint(recover()); !strings.HasPrefix(got, "n2 at 1s: planted") {
			t.Errorf("recovered %q", got)
		}
	}()
	n.Run(2 * time.Second)
}

func TestFateOfTheBatchInFlight(t *testing.T) {
	const trials = 40
	kept := func(fault func(*Network, identity.Name)) (count int) {
		for seed := range uint64(trials) {
			n := mustNew(t, line(ms), Options{Seed: seed})
			n.station("n0").Commit("log", disk.Write{Append: [][]byte{{1}}})
			fault(n, "n0")
			n.Run(time.Second)
			if n.Disk("n0").Read("log", 1) != nil {
				count++
			}
		}
		return count
	}
	if count := kept((*Network).CutPower); count != 0 {
		t.Errorf("%d unsynced batches survived a power cut", count)
	}
	if count := kept((*Network).Kill); count < trials/4 || count > trials*3/4 {
		t.Errorf("%d of %d batches survived a kill, want about half", count, trials)
	}
}

func TestPausedSocketIsBoundedAndCutsTakePacketsInFlight(t *testing.T) {
	links := line(50 * ms)
	links[0].KbitPerS = 1e6
	n := mustNew(t, links, Options{})
	n.Kill("n0")
	n.Pause("n1")
	from, to := n.station("n0"), n.station("n1")
	send := func() {
		for range 500 {
			from.Transmit(to.address, make([]byte, 1024))
		}
	}
	send()
	n.Run(10 * ms)
	n.Cut("n0", "n1")
	if n.Run(time.Second); len(to.held) != 0 {
		t.Errorf("%d packets in flight outlived the cut", len(to.held))
	}
	n.Restore("n0", "n1")
	send()
	if n.Run(time.Second); len(to.held) != 128 { // 208 KiB at 1,024 + 640 bytes each
		t.Errorf("the socket holds %d packets, want 128", len(to.held))
	}
	n.Resume("n1")
	if n.Run(ms); n.Node("n1").Status().BadPackets != 128 {
		t.Errorf("the node got %d of 128 packets on resuming", n.Node("n1").Status().BadPackets)
	}
}

func TestOnlyWorkingLinksDieFalsely(t *testing.T) {
	n := mustNew(t, line(ms), Options{})
	giveUp := func(after time.Duration, want int) {
		t.Helper()
		n.Run(after)
		before := n.FalseLinkDeaths()
		n.station("n0").LinkChanged("n1", false)
		if got := n.FalseLinkDeaths() - before; got != want {
			t.Errorf("at %v: counted %d, want %d", n.Now(), got, want)
		}
	}
	giveUp(time.Second, 1)
	n.CutOneWay("n1", "n0")
	giveUp(2*deathGrace, 0)
	n.Restore("n0", "n1")
	giveUp(deathGrace-ms, 0)
	giveUp(ms, 1)
	n.Pause("n1")
	giveUp(ms, 0)
}

func TestClocks(t *testing.T) {
	n := mustNew(t, line(ms), Options{})
	n.StepClock("n0", -24*time.Hour)
	n.SetClock("n1", time.Unix(0, 0), true)
	n.Run(time.Second)
	if got := n.station("n0").Wall().Sub(firstWall); got != time.Second-24*time.Hour {
		t.Errorf("the stepped clock is off by %v", got)
	}
	if got := n.station("n1").Wall(); !got.Equal(time.Unix(0, 0)) {
		t.Errorf("the frozen clock reads %v", got)
	}
}

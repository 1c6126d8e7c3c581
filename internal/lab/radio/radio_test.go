package radio

import (
	"math"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

const ms = time.Millisecond

// ofSize makes a packet that is size bytes long once it has its headers.
func ofSize(size int) []byte { return make([]byte, size-Headers) }

// burst offers count equal packets at once, and returns every arrival.
func burst(c *Channel, now time.Duration, count, size int) (all []time.Duration) {
	for range count {
		arrivals, copies := c.Send(now, ofSize(size))
		all = append(all, arrivals[:copies]...)
	}
	return all
}

func TestPacketsQueueAtTheRate(t *testing.T) {
	// 250 bytes are 2,000 bits, which take 8 ms at 250 kbit/s.
	c := New(Conditions{Delay: 10 * ms, KbitPerS: 250}, 1)
	got := slices.Concat(burst(&c, 0, 2, 250), burst(&c, 12*ms, 1, 250), burst(&c, 100*ms, 1, 250))
	c.Delay = 30 * ms
	got = append(got, burst(&c, 200*ms, 1, 250)...)
	if want := []time.Duration{18 * ms, 26 * ms, 34 * ms, 118 * ms, 238 * ms}; !slices.Equal(got, want) {
		t.Errorf("arrivals %v, want %v", got, want)
	}
}

func TestBuffer(t *testing.T) {
	for _, test := range []struct {
		name        string
		kbitPerS    float64
		size, holds int
	}{
		{"100 ms of 10 ms packets", 1000, 1250, 10},
		{"100 ms of 8 ms packets", 250, 250, 12},
		{"at least four 40 ms packets", 250, 1250, 4},
	} {
		c := New(Conditions{KbitPerS: test.kbitPerS}, 1)
		got := burst(&c, time.Second, 50, test.size)
		want := Counters{Packets: uint64(test.holds), ControlBytes: uint64(test.holds * test.size), Overflow: uint64(50 - test.holds)}
		if len(got) != test.holds || c.Counters != want {
			t.Fatalf("%s: %d arrived with %+v, want %+v", test.name, len(got), c.Counters, want)
		}
		if more := len(burst(&c, got[0], 50, test.size)); more != 1 {
			t.Errorf("%s: one packet's leaving made room for %d", test.name, more)
		}
	}
}

func TestSizesCutsAndClasses(t *testing.T) {
	c := New(Conditions{KbitPerS: 1000}, 1)
	if len(burst(&c, 0, 1, MTU)) != 1 || len(burst(&c, 0, 1, MTU+1)) != 0 {
		t.Error("the MTU is not 1,280 bytes with headers")
	}
	other := ofSize(100)
	for link.IsControl(other) {
		other[0]++
	}
	c.Cut = true
	if _, copies := c.Send(0, other); copies != 0 {
		t.Error("a packet crossed a cut")
	}
	if want := (Counters{Packets: 2, ControlBytes: MTU, OtherBytes: 100, Vanished: 1, Oversize: 1}); c.Counters != want {
		t.Errorf("counted %+v, want %+v", c.Counters, want)
	}
}

func TestChancesFollowTheSeed(t *testing.T) {
	const packets = 20000
	run := func(seed uint64) (late []time.Duration, counters Counters) {
		c := New(Conditions{KbitPerS: 1000, Loss: 0.2, Duplicate: 0.1, Reorder: 0.3, Hold: 50 * ms}, seed)
		for i := range packets {
			now := time.Duration(i) * ms
			for _, at := range burst(&c, now, 1, 125) {
				late = append(late, at-now-ms)
			}
		}
		return late, c.Counters
	}
	late, counters := run(1)
	if again, _ := run(1); !slices.Equal(late, again) {
		t.Error("one seed gave two results")
	}
	if other, _ := run(2); slices.Equal(late, other) {
		t.Error("two seeds gave one result")
	}
	if slices.Min(late) != 0 || slices.Max(late) > 50*ms {
		t.Errorf("held for %v to %v, want 0 to 50ms", slices.Min(late), slices.Max(late))
	}
	copies := len(late)
	held := len(slices.DeleteFunc(late, func(d time.Duration) bool { return d == 0 }))
	for name, share := range map[string][2]float64{
		"lost":    {float64(counters.Lost) / packets, 0.2},
		"arrived": {float64(copies) / packets, 0.8 * 1.1},
		"held":    {float64(held) / float64(copies), 0.3},
	} {
		if math.Abs(share[0]-share[1]) > 0.015 {
			t.Errorf("%s: %.3f, want about %.3f", name, share[0], share[1])
		}
	}
}

package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// clinic has six links of 250 kbit/s to a ring. Each sender, and then "light", has two faster links to that ring.
func clinic(t *testing.T, seed uint64, senders int, unknownRate bool) (net *sim.Network, ring []identity.Name) {
	var links []sim.Link
	for i := range 6 {
		ring = append(ring, identity.Name(fmt.Sprint("c", i)))
	}
	for i, c := range ring {
		radio := cable("clinic", c, 10*ms, 250)
		radio.UnknownRate = unknownRate
		links = append(links, radio, cable(c, ring[(i+1)%6], 5*ms, 2000))
	}
	for i := range senders + 1 {
		name := nth(i)
		if i == senders {
			name = "light"
		}
		links = append(links, cable(name, ring[i%6], 10*ms, 2000), cable(name, ring[(i+1)%6], 10*ms, 2000))
	}
	return settled(t, seed, links...), ring
}

// With the cut, the senders learn nothing from their flood. They have only what the clinic told them before.
func TestWhatManySendersGetAcceptedArrivesInTime(t *testing.T) {
	long.Test(t)
	for _, senders := range []int{12, 50} {
		for _, size := range []int{200, 16_000} {
			for _, cutFor := range []time.Duration{0, 20 * time.Second} {
				t.Run(fmt.Sprint(senders, " senders, ", size, " bytes, cut for ", cutFor), func(t *testing.T) {
					t.Parallel()
					net, ring := clinic(t, uint64(senders+size), senders, false)
					floodClinic(t, net, ring, senders, size, cutFor)
				})
			}
		}
	}
}

func TestANameThatDoesNotKnowItsRatesMeasuresThem(t *testing.T) {
	long.Test(t)
	net, ring := clinic(t, 1, 12, true)
	floodClinic(t, net, ring, 12, 500, 0)
}

func floodClinic(t *testing.T, net *sim.Network, ring []identity.Name, senders, size int, cutFor time.Duration) {
	for i := range senders {
		deliver(t, net, nth(i), "clinic", 5*time.Second)
	}
	net.Run(300 * ms)
	for _, c := range ring {
		net.Cut("clinic", c)
	}
	var answers, light []*sim.Answer
	gap, start := max(time.Duration(size)*time.Second/1_875_000, time.Second/400), net.Now()
	for i, up := 0, false; net.Now() < start+40*time.Second; i++ {
		if !up && net.Now() >= start+cutFor {
			for _, c := range ring {
				net.Restore("clinic", c)
			}
			up = true
		}
		answers = append(answers, net.Send(nth(i%senders), lasting(size)))
		if net.Now() >= start+time.Duration(len(light))*2*time.Second {
			light = append(light, net.Send("light", mail.Offer{To: "clinic", Body: make([]byte, 100)}))
		}
		net.Run(gap)
	}
	net.Run(30 * time.Second)
	arrived, longest := map[string]time.Duration{}, time.Duration(0)
	for _, m := range net.Inbox("clinic") {
		arrived[m.ID] = m.At
	}
	for _, a := range append(answers, light...) {
		at, ok := arrived[a.ID]
		if a.Err == nil && !ok {
			t.Fatalf("%s has not arrived", a.ID)
		}
		longest = max(longest, at-max(a.At, start+cutFor))
	}
	t.Logf("%d of %d were accepted, and the longest wait was %v", taken(answers), len(answers), longest)
	if longest > 30*time.Second || taken(light) != len(light) || taken(answers)*size < 1<<20 {
		t.Errorf("and %d of the light sender's %d", taken(light), len(light))
	}
}

// No path alone has many letters, and no line is long.
func TestManySendersToAFewNamesEachAreRefused(t *testing.T) {
	const senders, names = 20, 6
	links := []sim.Link{cable("near", "far", 20*ms, 250)}
	for i := range senders + names {
		links = append(links, cable(nth(i), []identity.Name{"near", "far"}[i/senders], 5*ms, 2000))
	}
	net := settled(t, 1, links...)
	var answers []*sim.Answer
	for i := range 30 * 4 * senders {
		answers = append(answers, net.Send(nth(i%senders), offer(nth(senders+i/senders%names), 1000)))
		net.Run(time.Second / 4 / senders)
	}
	net.Run(30 * time.Second)
	arrived := 0
	for i := range names {
		arrived += len(net.Inbox(nth(senders + i)))
	}
	if arrived != taken(answers) || arrived < 500 {
		t.Errorf("%d of %d have arrived", arrived, taken(answers))
	}
}

func TestMailFallsSilentOnceAFloodHasDrained(t *testing.T) {
	net, ring := clinic(t, 2, 12, false)
	floodClinic(t, net, ring, 12, 3000, 10*time.Second)
	inbox := net.Inbox("clinic")
	net.Run(inbox[len(inbox)-1].At + 30*time.Second - net.Now())
	before := net.TotalCounters().OtherBytes
	net.Run(2 * time.Minute)
	if more := net.TotalCounters().OtherBytes - before; more > 0 {
		t.Errorf("mail took %d more bytes", more)
	}
}

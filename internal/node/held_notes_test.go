package node_test

import (
	"testing"
	"time"
)

// The short letters have their copies, and the large one behind them has not, when the far end answers. More mail then
// holds up the notes of their era. One letter in each round trip would take over a minute.
func TestShortLettersBeforeALargeOneLeaveTogetherWhenTheirNotesAreHeldUp(t *testing.T) {
	const short = 60
	for seed := range uint64(4) {
		net := settled(t, seed, cable("farm", "relay", 5*ms, 128), cable("relay", "clinic", 300*ms, 1000))
		deliver(t, net, "farm", "clinic", time.Minute)
		net.Run(5 * time.Second)
		for range short {
			net.Send("farm", offer("clinic", 10))
		}
		net.Run(200 * ms)
		net.Send("farm", offer("clinic", 40_000))
		net.Run(1500 * ms)
		for range 2 {
			net.Send("farm", offer("farm", 40_000))
		}
		arrive(t, net, 10*time.Second, 1+short, "clinic")
	}
}

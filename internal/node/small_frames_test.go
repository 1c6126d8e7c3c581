package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
)

func TestMailCrossesAWayThatDropsAllButSmallFrames(t *testing.T) {
	for _, frame := range []int{200, 255, 400, 508} {
		for _, way := range []radio.Conditions{{Delay: 5 * ms, KbitPerS: 1000}, {Delay: 150 * ms, KbitPerS: 64}, {Delay: 20 * ms, KbitPerS: 250, Loss: 0.1}, {Delay: 20 * ms, KbitPerS: 20}} {
			for seed := range uint64(8) {
				t.Run(fmt.Sprint(frame, "B/", way.KbitPerS, "kbit/", seed), func(t *testing.T) {
					link := cable("farm", "clinic", way.Delay, way.KbitPerS)
					link.Loss, link.UnknownRate = way.Loss, seed%2 == 0
					if seed%4 < 2 { // and otherwise it narrows later
						link.Narrow = frame + radio.Headers
					}
					net := settled(t, seed, link)
					net.Change("farm", "clinic", func(c *radio.Conditions) { c.Narrow = frame + radio.Headers })
					for _, size := range []int{1000, 12, 300} {
						net.Send("farm", offer("clinic", size))
					}
					net.Send("clinic", offer("farm", 450))
					arrive(t, net, 30*time.Second, 3, "clinic")
					arrive(t, net, 30*time.Second, 1, "farm")
				})
			}
		}
	}
}

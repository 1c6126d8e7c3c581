package sim

import (
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
)

// ShareChannel has all packets of the network take turns on one radio channel of that rate, without collisions.
// No node is told. It needs Options.Workers of 1.
func (n *Network) ShareChannel(kbitPerS float64, buffer time.Duration) {
	if n.options.Workers != 1 {
		panic("sim: a shared channel needs one worker")
	}
	channel := radio.New(radio.Conditions{KbitPerS: kbitPerS, Buffer: buffer}, 0)
	for _, s := range n.stations {
		for _, p := range s.ports {
			p.uplink = &channel
		}
	}
}

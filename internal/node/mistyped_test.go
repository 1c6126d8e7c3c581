package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func TestFailedMailToNamesThatDoNotExistComesToCostNextToNothing(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		homes := numbered("home", 3)
		net := radioClinic(t, seed, homes)
		deliver(t, net, "clinic", homes[0], 30*time.Second)
		for _, home := range homes {
			net.Kill(home)
		}
		megabytesADay := func() float64 {
			carried := func() uint64 {
				out, in := net.Counters("clinic", "n0"), net.Counters("n0", "clinic")
				return out.ControlBytes + out.OtherBytes + in.ControlBytes + in.OtherBytes
			}
			net.Run(3 * time.Minute)
			before := carried()
			net.Run(4 * time.Minute)
			return float64(carried()-before) * 15 * 24 / 1e6
		}
		idle := megabytesADay()
		for _, name := range slices.Concat(homes, numbered("hoem", 500)) {
			net.Send("clinic", mail.Offer{To: name, Deadline: 5 * time.Second})
			net.Run(20 * ms)
		}
		for range 2 {
			if now := megabytesADay(); now > idle+3 {
				t.Errorf("the link carries %.1f MB a day, and %.1f when idle", now, idle)
			}
			net.Kill("clinic")
			net.Start("clinic")
		}
		unconfirmed := func() int { return net.Node("clinic").Status().Mail.Unconfirmed }
		for _, home := range homes {
			net.Run(3 * time.Minute)
			before := unconfirmed()
			net.Start(home)
			if !net.RunUntil(30*time.Second, func() bool { return unconfirmed() < before }) {
				t.Fatalf("the letter to %s is still unconfirmed", home)
			}
		}
	})
}

package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/node"
)

func TestAStartWaitsForASlowWitnessBeforeItsClockFailsMail(t *testing.T) {
	net := settled(t, 1, cable("home", "street", ms, 10_000), cable("home", "harbor", 1200*ms, 10_000))
	net.Send("home", due("nobody", "we need water", 30*time.Minute))
	net.Run(20 * time.Second)
	net.Kill("home")
	net.Kill("street")
	net.Run(20 * time.Second)
	net.StepClock("home", time.Hour)
	net.Start("street")
	net.Start("home")
	for range 200 {
		net.Run(100 * ms)
		if s := net.Node("home").Status().Mail; !s.CaughtUp && s.Closed == nil {
			t.Fatal("it is closed for no cause")
		}
	}
	net.Do("home", func(n *node.Node, now time.Duration) {
		if list, _, err := n.Outbox(now, "", 1); len(list) != 1 || list[0].State != "pending" {
			t.Error(list, err)
		}
	})
}

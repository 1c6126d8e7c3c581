package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestTrimsOfNotesHoldUpNoUrgentMail(t *testing.T) {
	for _, size := range []int{60_000, 6000, 300} {
		net := settled(t, 1, cable("clinic", "hub", 10*ms, 10_000), cable("hub", "home", 5*ms, 1000), cable("hub", "caller", 5*ms, 1000))
		for key := range 200_000 / size {
			net.Do("clinic", func(n *node.Node, now time.Duration) {
				n.Commit(now, putNote(key, make([]byte, size)), func(error) {})
			})
			net.Run(time.Duration(size) * ms / 100)
		}
		net.Change("clinic", "hub", func(c *radio.Conditions) { c.KbitPerS = 16 })
		net.Run(time.Minute)
		var slowest time.Duration
		for range 200 { // for the log to go round
			net.Send("home", offer("clinic", 2000))
			urgent, began, before := offer("clinic", 20), net.Now(), len(net.Inbox("clinic"))
			urgent.Urgent = true
			net.Send("caller", urgent)
			net.RunUntil(2*resumption, func() bool {
				return slices.ContainsFunc(net.Inbox("clinic")[before:], func(r sim.Received) bool { return r.Urgent })
			})
			slowest = max(slowest, net.Now()-began)
			net.Run(3 * time.Second)
		}
		if slowest > resumption/3 {
			t.Errorf("with notes of %d bytes, an urgent letter took %v", size, slowest)
		}
	}
}

func TestNotesKeepNoDeliveredMailOnASmallDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	net := settled(t, 1, cable("clinic", "hub", 300*ms, 4000), cable("hub", "home", 5*ms, 10_000))
	for key := range 300 {
		net.Do("clinic", func(n *node.Node, now time.Duration) {
			n.Commit(now, putNote(key, make([]byte, 1000)), func(error) {})
		})
		net.Run(100 * ms)
	}
	net.Disk("clinic").SetFree(10 << 20)
	for sent := range 1200 {
		answer := net.Send("clinic", offer("home", 60_000))
		if net.Run(200 * ms); errors.Is(answer.Err, mail.ErrDiskFull) {
			t.Fatalf("the disk is full after %d offers, with %d letters waiting", sent, net.Node("clinic").Status().Mail.Pending)
		}
	}
}

package phases

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
)

const everyMachine = -1

// cores adds up the steps that begin in a span of time.
func (x *run) cores(from, to time.Duration, machine int) (sum history.CoreTime) {
	for _, t := range x.h.Measures.Load {
		if t.At >= from && t.At <= to && (machine == everyMachine || t.Machine == machine) {
			sum.Busy, sum.Idle, sum.Nodes, sum.Lab = sum.Busy+t.Busy, sum.Idle+t.Idle, sum.Nodes+t.Nodes, sum.Lab+t.Lab
			sum.Stolen, sum.Kernel, sum.OnDisk, sum.Queued = sum.Stolen+t.Stolen, sum.Kernel+t.Kernel, sum.OnDisk+t.OnDisk, sum.Queued+t.Queued
		}
	}
	return sum
}

func share(part time.Duration, of history.CoreTime) float64 {
	return float64(part) / float64(max(1, of.Busy+of.Idle))
}

// describe counts as links all that is busy with neither the nodes nor the host: the lab's relay, its clients, and the machines' network.
func describe(t history.CoreTime) string {
	percent := func(part time.Duration) float64 { return 100 * share(part, t) }
	return fmt.Sprintf("nodes %.0f%%, links %.0f%%, stolen %.0f%%, disk %.0f%%, idle %.0f%%; %.0f%% in the kernel; threads queue %.1f times as long as they run",
		percent(t.Nodes), percent(max(t.Lab, t.Busy-t.Nodes-t.Stolen)), percent(t.Stolen), percent(t.OnDisk), percent(t.Idle-t.OnDisk), percent(t.Kernel),
		float64(t.Queued)/float64(max(1, t.Nodes)))
}

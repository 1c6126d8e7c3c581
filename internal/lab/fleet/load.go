//go:build linux

package fleet

import (
	"context"
	"fmt"
	"os"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
)

// watchLoad notes how the whole machine spent each step, until ctx ends.
func (r *run) watchLoad(ctx context.Context) {
	queued := map[*boot]time.Duration{}
	before, err := r.timeSoFar(queued)
	for at := r.joined.Truncate(history.LoadStep); err == nil && r.sleepUntil(ctx, at+history.LoadStep); at += history.LoadStep {
		var after history.CoreTime
		if after, err = r.timeSoFar(queued); err == nil {
			r.samplesMu.Lock()
			r.load = append(r.load, history.CoreTime{
				At: at, Machine: r.machine(), Busy: after.Busy - before.Busy, Idle: after.Idle - before.Idle,
				Nodes: after.Nodes - before.Nodes, Lab: after.Lab - before.Lab, Stolen: after.Stolen - before.Stolen,
				Kernel: after.Kernel - before.Kernel, OnDisk: after.OnDisk - before.OnDisk, Queued: after.Queued - before.Queued,
			})
			r.samplesMu.Unlock()
		}
		before = after
	}
}

// timeSoFar gives running totals. The kernel forgets the waits of a process that has ended, so queued keeps the last reading of each.
func (r *run) timeSoFar(queued map[*boot]time.Duration) (history.CoreTime, error) {
	t, err := machineTime()
	t.Lab = labCPU()
	for _, m := range r.members {
		m.mu.Lock()
		boots := m.boots
		m.mu.Unlock()
		for _, b := range boots {
			queued[b] = max(queued[b], b.process.Queued())
			t.Nodes, t.Queued = t.Nodes+b.process.CPU(), t.Queued+queued[b]
		}
	}
	return t, err
}

// machineTime is how all cores have spent their time since the boot. What a hypervisor took counts as busy.
func machineTime() (history.CoreTime, error) {
	const tick = 10 * time.Millisecond // USER_HZ
	stat, err := os.ReadFile("/proc/stat")
	if err != nil {
		return history.CoreTime{}, err
	}
	var user, nice, system, idle, ioWait, irq, softIRQ, steal time.Duration
	_, err = fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &steal)
	kernel := system + irq + softIRQ
	return history.CoreTime{
		Busy: (user + nice + kernel + steal) * tick, Idle: (idle + ioWait) * tick,
		Stolen: steal * tick, Kernel: kernel * tick, OnDisk: ioWait * tick,
	}, err
}

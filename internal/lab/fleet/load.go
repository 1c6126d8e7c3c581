//go:build linux

package fleet

import (
	"context"
	"fmt"
	"os"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
)

// watchLoad notes how busy the whole machine was in each step, until ctx ends.
func (r *run) watchLoad(ctx context.Context) {
	before, err := machineTime()
	for at := r.joined.Truncate(history.LoadStep); err == nil && r.sleepUntil(ctx, at+history.LoadStep); at += history.LoadStep {
		var after history.CoreTime
		if after, err = machineTime(); err == nil {
			r.samplesMu.Lock()
			r.load = append(r.load, history.CoreTime{At: at, Busy: after.Busy - before.Busy, Idle: after.Idle - before.Idle})
			r.samplesMu.Unlock()
		}
		before = after
	}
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
	return history.CoreTime{Busy: (user + nice + system + irq + softIRQ + steal) * tick, Idle: (idle + ioWait) * tick}, err
}

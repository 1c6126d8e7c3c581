package check

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
)

const (
	loadSteps = int(20 * time.Second / history.LoadStep)
	loadRest  = 30 * time.Second // after the last fault
)

// measureLoad reports how busy the machines were, all together.
func (j *judge) measureLoad() {
	steps := map[time.Duration]history.CoreTime{}
	for _, l := range j.h.Measures.Load {
		steps[l.At] = history.CoreTime{Busy: steps[l.At].Busy + l.Busy, Idle: steps[l.At].Idle + l.Idle}
	}
	for _, at := range slices.Sorted(maps.Keys(steps)) {
		busy := ratio(steps[at].Busy.Seconds(), (steps[at].Busy + steps[at].Idle).Seconds())
		if busy == nil {
			continue
		}
		j.r.Load = append(j.r.Load, report.Load{FromS: at.Seconds(), Busy: *busy})
		if faults := j.s.Faults; len(faults) > 0 && at == (faults[len(faults)-1].At+loadRest).Truncate(history.LoadStep) {
			j.r.LoadAfterFaults = busy
		}
	}
	var windows summary
	for first := 0; first+loadSteps <= len(j.r.Load); first++ {
		var window summary
		for _, l := range j.r.Load[first : first+loadSteps] {
			window.add(l.Busy)
		}
		if windows.add(*window.mean()); first == 0 {
			j.r.LoadFirst20s = window.mean()
		}
	}
	j.r.LoadWorst20s = windows.max()
}

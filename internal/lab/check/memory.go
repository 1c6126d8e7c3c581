package check

import (
	"maps"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
)

const mib = 1 << 20

// measureMemory reports the processes' memory through the run. The trends leave out the first half of the scenario,
// in which buffers fill, and the time after its last row, in which they drain.
func (j *judge) measureMemory() {
	var peak history.Memory
	for _, p := range j.h.Measures.Processes {
		peak.Add(p.Node, p.PrivateBytes)
	}
	sweeps := map[time.Duration]history.Memory{}
	for _, sample := range j.h.Measures.Memory {
		sweeps[sample.At], peak = sweeps[sample.At].Join(sample), peak.Join(sample)
	}
	if peak.Processes > 0 {
		j.r.PrivateMiBPeak, j.r.PrivateMiBPeakNode = new(float64(peak.MostBytes)/mib), new(j.name(peak.MostNode))
	}
	var minutes, means, mosts []float64
	last := j.s.LastRow()
	for _, at := range slices.Sorted(maps.Keys(sweeps)) {
		sweep := sweeps[at]
		if sweep.Processes <= 0 {
			continue
		}
		point := report.Memory{FromS: at.Seconds(), MeanMiB: float64(sweep.Bytes) / float64(sweep.Processes) / mib, MaxMiB: float64(sweep.MostBytes) / mib}
		if j.r.Memory = append(j.r.Memory, point); at >= last/2 && at <= last {
			minutes, means, mosts = append(minutes, at.Minutes()), append(means, point.MeanMiB), append(mosts, point.MaxMiB)
		}
	}
	if len(minutes) > 1 && minutes[len(minutes)-1]-minutes[0] >= time.Second.Minutes() {
		_, mean := stat.LinearRegression(minutes, means, nil, false)
		_, most := stat.LinearRegression(minutes, mosts, nil, false)
		j.r.PrivateMiBMeanPerMin, j.r.PrivateMiBMaxPerMin = &mean, &most
	}
}

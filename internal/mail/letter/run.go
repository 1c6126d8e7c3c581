package letter

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A Run is what a destination knows of its last start, which may have been on an image. It is zero from v0.5.
type Run struct {
	Uptime    time.Duration
	Unvouched bool // a friend has lost its copies, and none has stayed on through that start
}

// MostUptime keeps a report within [MaxReport].
const MostUptime = 365 * 24 * time.Hour

// TellOnce moves the run into a report, if that is a refusal.
func (run *Run) TellOnce(report Report) Report {
	if report.Verdict == Refused {
		report.Run, *run = *run, Run{}
	}
	return report
}

func (run *Run) field() field {
	if *run == (Run{}) {
		return field{}
	}
	return field{fieldRun, wire.AppendBool(wire.AppendMillis(nil, run.Uptime), run.Unvouched)}
}

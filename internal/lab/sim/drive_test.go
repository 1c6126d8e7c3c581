package sim

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/report"
)

func TestADiskMakesOneSyncAtATime(t *testing.T) {
	const sync = 20 * time.Millisecond
	w := disk.Write{Append: [][]byte{{1}}}
	s := &station{shard: &shard{now: time.Second}, net: &Network{options: Options{Disks: Disks{Sync: sync}}}}
	ends := func() time.Duration { _, at := s.writeEnds(w); return at }
	first, second, each := ends(), ends(), time.Duration(w.Syncs())*sync
	if (first-time.Second).Round(time.Millisecond) != each || second-first != each {
		t.Errorf("two writes at 1 s ended at %v and %v", first, second)
	}
	if written, third := s.writeEnds(w); written != second+sync || third != second+each {
		t.Errorf("a third had its syncs at %v and %v", written, third)
	}
	s.net.options.Disks = Disks{}
	if first, second := ends(), ends(); first != time.Second+syncTime || second != first {
		t.Errorf("by default, they ended at %v and %v", first, second)
	}
}

func TestSlowAndStallingDisksShowInTheReport(t *testing.T) {
	s, err := gen.Coast(gen.Options{Nodes: 30, Weather: "calm", Load: 4, Seconds: 30, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	play := func(disks Disks) *report.Report {
		h, err := Run(s, Options{Seed: 1, Disks: disks})
		if err != nil {
			t.Fatal(err)
		}
		r, err := check.Judge(s, h)
		if err != nil || !r.Passed() {
			t.Fatal(err, r.Verdict())
		}
		return r
	}
	quick, slow, stalling := play(Disks{}), play(Disks{Sync: 50 * time.Millisecond}), play(Disks{StallShare: 0.5, Stall: 5 * time.Second})
	if *slow.P50Ms < *quick.P50Ms+100 || *slow.CommitsPerMessage < 1 || *slow.SyncsPerMessage < 1 || slow.BetweenSteadyDisks != nil {
		t.Errorf("with slow disks:\n%swith quick ones:\n%s", slow.Summary(), quick.Summary())
	}
	if steady := stalling.BetweenSteadyDisks; *stalling.P99Ms < 1000 || steady.Offered == 0 || steady.Offered > stalling.Offered/2 {
		t.Errorf("%d between steady disks:\n%s", steady.Offered, stalling.Summary())
	}
}

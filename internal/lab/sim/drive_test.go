package sim

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/report"
)

// endsOf gives a disk writes to those logs at one moment, and returns after how many syncs each has ended.
// Before that, the own log's write reports its first sync.
func endsOf(s *station, logs ...string) (ends []int, first int) {
	began, sync := s.shard.now, s.net.options.Disks.Sync
	for _, log := range logs {
		s.beginSyncs(log, disk.Write{Append: [][]byte{{1}}})
	}
	for len(s.shard.agenda) > 0 {
		e := s.shard.agenda.pop()
		if s.shard.now = e.at; e.event.kind == diskMoves {
			e.event.act()
		} else if syncs := int((e.at - began + sync/2) / sync); e.event.first {
			first = syncs
		} else {
			ends = append(ends, syncs)
		}
	}
	return ends, first
}

// The store's TestAllThatWaitsForASlowDiskSharesItsSyncs has the same writes.
func TestADiskMakesOneSyncAtATimeAndSharesThemAsTheStoreDoes(t *testing.T) {
	s := &station{shard: &shard{now: time.Second}, net: &Network{options: Options{Disks: Disks{Sync: 20 * time.Millisecond}}}}
	logs := []string{disk.Own, "a", "b", "c", "d"}
	if ends, _ := endsOf(s, logs...); !slices.Equal(ends, []int{6, 7, 7, 7, 7}) {
		t.Error("writes that begin their segments ended after", ends)
	}
	if ends, _ := endsOf(s, "a"); ends[0] != 2 {
		t.Error("a lone write ended after", ends)
	}
	endsOf(s, "a", "b") // begins the shared file
	if ends, _ := endsOf(s, logs...); !slices.Equal(ends, []int{3, 3, 5, 5, 5}) {
		t.Error("writes that came together ended after", ends)
	}
	if _, first := endsOf(s, "a", "b", disk.Own); first != 3 {
		t.Error("the own log's records, behind those of two friends, were synced after", first)
	}
	s.net.options.Disks = Disks{}
	if _, first := s.writeEnds(); first != s.shard.now+syncTime {
		t.Error("by default, one ended at", first)
	} else if _, second := s.writeEnds(); second != first {
		t.Error("by default, a second ended at", second)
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

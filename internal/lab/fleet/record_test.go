//go:build linux

package fleet

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/fleet/journal"
	"harborline.example/voltmesh/internal/lab/fleet/udprelay"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestRejoinClosesOpenRows(t *testing.T) {
	s, spread := ring(), &Spread{Journal: filepath.Join(t.TempDir(), "journal")}
	s.Faults = []scenario.Fault{{At: 150 * ms, Action: scenario.Kill}, {At: time.Hour, Action: scenario.Start}}
	labAt := func(now time.Duration) *run {
		r := &run{
			fleet: newFleet(s, options(t), &udprelay.TrunkConfig{MachineOf: []int{0, 1, 1, 1}}), spread: spread,
			timeline: s.Timeline(), recorder: history.NewRecorder(s, history.ModeRun, scenario.WithCursor),
		}
		r.zero.Store(new(time.Now().Add(-now)))
		if err := r.openJournal("share"); err != nil {
			t.Fatal(err)
		}
		r.note(journal.Entry{RelayPort: 1})
		return r
	}
	r := labAt(0)
	r.record(history.Offer{Row: 0, ID: 7})
	r.note(journal.Entry{At: 5 * ms, Offering: new(1)})
	r.journal.Close()

	r = labAt(time.Second)
	if err := r.rejoin(); !errors.Is(err, ErrAway) {
		t.Errorf("a lab that had not killed its nodes gave %v", err)
	}
	r.note(journal.Entry{At: 151 * ms, Dark: new(0), Measures: new(history.Measures)})
	r.journal.Close()

	for range 2 {
		r = labAt(time.Second)
		if err := r.rejoin(); err != nil {
			t.Fatal(err)
		}
		offers := r.recorder.Finish(0, history.Measures{}).Offers
		if len(offers) != 4 || offers[0].ID != 7 || offers[1].Answer != history.NoAnswer || offers[1].At != 5*ms || offers[3].Answer != history.Rejected {
			t.Errorf("the offers are %+v", offers)
		}
		r.journal.Close()
	}
}

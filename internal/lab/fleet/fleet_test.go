//go:build linux

package fleet

import (
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/port"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

const ms = time.Millisecond

var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "voltmesh-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "voltmesh")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, nodePackage).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, output))
	}
	_ = flag.Set("test.parallel", "4") // the tests mostly wait for their networks to settle
	m.Run()
}

func options(t *testing.T) Options {
	return Options{Binary: binary, Dir: t.TempDir(), Seed: 1, SettleTimeout: time.Minute, Progress: t.Output()}
}

// ring is four nodes in two towns. n0 and n2 write to each other every 100 ms for 2 s.
func ring() *scenario.Scenario {
	s := &scenario.Scenario{Towns: []string{"west", "east"}}
	for i := range 4 {
		s.Nodes = append(s.Nodes, scenario.Node{Name: fmt.Sprint("n", i), Town: i / 2})
		s.Links = append(s.Links, scenario.Link{A: i, B: (i + 1) % 4, Delay: 5 * ms, KbitPerS: 1000})
	}
	for at := time.Duration(0); at < 2*time.Second; at += 100 * ms {
		s.Traffic = append(s.Traffic,
			scenario.Row{At: at, From: 0, To: 2, Bytes: 3000, Deadline: time.Hour},
			scenario.Row{At: at, From: 0, To: 2, Bytes: 10, Deadline: time.Hour},
			scenario.Row{At: at, From: 2, To: 0, Bytes: 100, Deadline: time.Hour})
	}
	return s
}

func passes(t *testing.T, s *scenario.Scenario, h *history.History) *report.Report {
	t.Helper()
	r, err := check.Judge(s, h)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Doubts(r.Counts); err != nil || !r.Passed() || r.Delivered == 0 || r.Delivered != r.Accepted {
		t.Fatalf("%v\n%s", err, r.Verdict())
	}
	return r
}

// n1 is wiped while n0 is dead, and opens only because its owner gives n0 up. The rest have the four kinds of client.
func TestRunPlaysAGiveUpAnImageAndEveryKindOfClient(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s, o := ring(), options(t)
	o.Clients = scenario.Mixed
	s.Links = append(s.Links, scenario.Link{A: 0, B: 2, Delay: 5 * ms, KbitPerS: 1000})
	s.Traffic = nil
	for _, at := range []time.Duration{100 * ms, 6 * time.Second, 16 * time.Second} {
		for _, ends := range [][2]int{{1, 2}, {2, 1}, {2, 3}, {3, 1}} {
			s.Traffic = append(s.Traffic, scenario.Row{At: at, From: ends[0], To: ends[1], Bytes: 100, Deadline: time.Hour})
		}
	}
	s.Faults = []scenario.Fault{
		{Action: scenario.Snapshot, Target: 2},
		{At: 1000 * ms, Action: scenario.Kill, Target: 2},
		{At: 1000 * ms, Action: scenario.RollbackImage, Target: 2},
		{At: 1000 * ms, Action: scenario.Start, Target: 2},
		{At: 8000 * ms, Action: scenario.Kill, Target: 0},
		{At: 8000 * ms, Action: scenario.Kill, Target: 1},
		{At: 8000 * ms, Action: scenario.Wipe, Target: 1},
		{At: 8000 * ms, Action: scenario.Start, Target: 1},
		{At: 9000 * ms, Action: scenario.GiveUp, Target: 1, Link: 0},
	}
	h, err := Run(t.Context(), s, o, nil)
	if err != nil {
		t.Fatal(err)
	}
	r := passes(t, s, h)
	second := slices.ContainsFunc(h.Reads, func(read history.Read) bool { return read.Reader == 1 })
	early := slices.ContainsFunc(h.Reads, func(read history.Read) bool { return read.Node == 3 && read.At < s.FirstLook() })
	if r.Arrived != len(s.Traffic) || len(h.Applied) != len(s.Faults) || len(h.Acks) == 0 || !second || early || r.OutsideAssumptions > 0 {
		t.Errorf("%d faults, %d acknowledgements, a second reader: %t, an early read: %t\n%s", len(h.Applied), len(h.Acks), second, early, r.Verdict())
	}
}

// leftNothing looks for files in dir, and for processes that run on it.
func leftNothing(t *testing.T, dir string) {
	t.Helper()
	if entries, err := os.ReadDir(dir); err != nil || len(entries) > 0 {
		t.Errorf("%s still holds %v (%v)", dir, entries, err)
	}
	processes, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range processes {
		if command, _ := os.ReadFile(path); strings.Contains(string(command), dir) {
			t.Errorf("%q still runs", command)
		}
	}
}

func TestRunPlaysEveryFault(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s, o := ring(), options(t)
	s.Faults = []scenario.Fault{
		{At: 100 * ms, Action: scenario.Snapshot, Target: 1},
		{At: 200 * ms, Action: scenario.Cut, Target: 0},
		{At: 300 * ms, Action: scenario.Kill, Target: 1},
		{At: 300 * ms, Action: scenario.Rollback, Target: 1},
		{At: 300 * ms, Action: scenario.Start, Target: 1},
		{At: 500 * ms, Action: scenario.Pause, Target: 2},
		{At: 700 * ms, Action: scenario.Resume, Target: 2},
		{At: 800 * ms, Action: scenario.Restore, Target: 0},
		{At: 1000 * ms, Action: scenario.Kill, Target: 0},
		{At: 1300 * ms, Action: scenario.Start, Target: 0},
		{At: 2000 * ms, Action: scenario.Kill, Target: 3},
		{At: 2000 * ms, Action: scenario.Wipe, Target: 3},
		{At: 2100 * ms, Action: scenario.Start, Target: 3},
	}
	s.Faults = append(s.Faults, scenario.Fault{At: memoryEvery, Action: scenario.Snapshot, Target: 1}) // outlasts one reading of each process
	h, err := Run(t.Context(), s, o, nil)
	if err != nil {
		t.Fatal(err)
	}
	r := passes(t, s, h)
	if len(r.Memory) == 0 || r.Memory[0].MeanMiB <= 0 || *r.PrivateMiBPeak < r.Memory[0].MaxMiB {
		t.Errorf("memory through the run: %v", r.Memory)
	}
	if want := 2 + 3*2; r.Skipped != want || len(h.Offers) != len(s.Traffic) || len(h.Applied) != len(s.Faults) {
		t.Errorf("%d skipped, want %d; %d offers and %d faults are recorded", r.Skipped, want, len(h.Offers), len(h.Applied))
	}
	for name, figure := range map[string]*float64{
		"settle_s": r.SettleS, "stretch": r.Stretch, "busiest_link": r.BusiestLink, "fields_mean": r.FieldsMean,
		"copies_per_message": r.CopiesPerMessage, "private_mib_mean": r.PrivateMiBMean, "cpu_ms_per_node_s": r.CPUMsPerNodeS,
	} {
		if figure == nil || *figure <= 0 {
			t.Errorf("%s was not measured", name)
		}
	}
	leftNothing(t, o.Dir)
}

func TestTwoMachinesMakeOneHistory(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := ring()
	s.Faults = []scenario.Fault{{At: 0, Action: scenario.Cut, Target: 1}}
	spread := Spread{Start: time.Now().Add(15 * time.Second), Overtime: 5 * time.Second}
	for range 2 {
		spread.Machines = append(spread.Machines, port.ForTest())
	}
	var parts [2]*history.History
	var errs [2]error
	var machines sync.WaitGroup
	for i := range parts {
		o, spread := options(t), spread
		spread.Index = i
		machines.Go(func() { parts[i], errs[i] = Run(t.Context(), s, o, &spread) })
	}
	machines.Wait()
	if err := errors.Join(errs[:]...); err != nil {
		t.Fatal(err)
	}
	if _, err := check.Judge(s, parts[0]); err == nil {
		t.Error("one machine's history passed for the whole")
	}
	h, err := history.Merge(parts[:]...)
	if err != nil {
		t.Fatal(err)
	}
	if r := passes(t, s, h); r.Delivered != len(s.Traffic) || len(h.Measures.Processes) != len(s.Nodes) {
		t.Errorf("%d processes ran\n%s", len(h.Measures.Processes), r.Verdict())
	}
}

func TestUpTakesFaults(t *testing.T) {
	long.Test(t)
	t.Parallel()
	o := options(t)
	o.Dir = filepath.Join(o.Dir, strings.Repeat("too-long-for-a-socket-", 6))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Up(ctx, ring(), o); close(ended) }()
	defer func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
		leftNothing(t, o.Dir)
	}()
	var list []byte
	for list == nil {
		select {
		case err := <-ended:
			t.Fatal(err)
		case <-time.After(20 * ms):
			list, _ = os.ReadFile(filepath.Join(o.Dir, nodesFile))
		}
	}
	rows, err := csv.NewReader(strings.NewReader(string(list))).ReadAll()
	if err != nil || len(rows) != 5 || strings.Join(rows[0], ",") != "name,dir,api" {
		t.Fatalf("nodes.csv is %q (%v)", list, err)
	}
	fault := func(action, wantError string) {
		t.Helper()
		err := Fault(ctx, o.Dir, action, "n0", "")
		if (err == nil) != (wantError == "") || err != nil && !strings.Contains(err.Error(), wantError) {
			t.Fatalf("%s gave %v, want %q", action, err, wantError)
		}
	}
	api, data := client.New(rows[1][2], ""), filepath.Join(rows[1][1], "data")
	holds := func(name string) bool { _, err := os.Stat(filepath.Join(data, name)); return err == nil }

	fault("reboot", "reboot")
	fault("wipe", "has not been killed")
	os.WriteFile(filepath.Join(data, "before"), nil, 0o600)
	fault("snapshot", "")
	os.WriteFile(filepath.Join(data, "after"), nil, 0o600)
	fault("pause", "")
	brief, cancel := context.WithTimeout(ctx, 100*ms)
	defer cancel()
	if err := api.Health(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a paused node answered %v", err)
	}
	fault("kill", "")
	fault("kill", "not running")
	if fault("rollback", ""); !holds("before") || holds("after") {
		t.Error("rollback did not put the snapshot back")
	}
	if fault("wipe", ""); holds(".") {
		t.Error("wipe left the data")
	}
	if fault("start", ""); api.Health(ctx) != nil {
		t.Error("the node is not back on its port")
	}
	if err := Up(ctx, ring(), o); err == nil {
		t.Error("a second network came up in the same folder")
	}
}

func TestRunCleansUpAfterTrouble(t *testing.T) {
	t.Parallel()
	o := options(t)
	ctx, cancel := context.WithTimeout(t.Context(), 300*ms)
	defer cancel()
	if _, err := Run(ctx, ring(), o, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a run that was stopped gave %v", err)
	}
	leftNothing(t, o.Dir)

	o.Binary = "false"
	if _, err := Run(t.Context(), ring(), o, nil); !errors.Is(err, errCrashedEarly) {
		t.Errorf("a run of nodes that crash gave %v", err)
	}
	leftNothing(t, o.Dir)
}

func FuzzReadFault(f *testing.F) {
	s := ring()
	f.Add(`{"version":1,"action":"cut","a":"n0","b":"n1"}`)
	f.Add(`{"version":1,"action":"kill","a":"n9"}`)
	f.Fuzz(func(t *testing.T, request string) {
		if fault, err := readFault(strings.NewReader(request), s); err == nil && (fault.Target < 0 || fault.Target > 3) {
			t.Errorf("%q gave %+v", request, fault)
		}
	})
}

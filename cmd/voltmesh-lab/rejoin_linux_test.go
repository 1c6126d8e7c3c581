package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/port"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

// A site is a folder in which labs play machines of one run, as processes that can be killed.
type site struct {
	*testing.T
	dir, bin string
	start    time.Time
}

// newSite has a ring of two nodes a machine. Each node writes to one on the next machine every 50 ms for 7 s.
func newSite(t *testing.T, bin string, machines int, settle time.Duration, faults ...scenario.Fault) *site {
	s, hosts := &scenario.Scenario{Faults: faults}, ""
	for node := range 2 * machines {
		s.Nodes = append(s.Nodes, scenario.Node{Name: fmt.Sprint("n", node), Town: node / 2})
		s.Links = append(s.Links, scenario.Link{A: node, B: (node + 1) % (2 * machines), Delay: 5 * time.Millisecond, KbitPerS: 5000})
		for at := time.Duration(0); at < 7*time.Second; at += 50 * time.Millisecond {
			s.Traffic = append(s.Traffic, scenario.Row{At: at + 49*time.Millisecond, From: node, To: (node + 2) % (2 * machines), Bytes: 50, Deadline: time.Hour})
		}
	}
	for machine := range machines {
		s.Towns, hosts = append(s.Towns, fmt.Sprint("town", machine)), hosts+port.ForTest().String()+"\n"
	}
	dir := t.TempDir()
	if err := errors.Join(s.Write(filepath.Join(dir, "ring")), os.WriteFile(filepath.Join(dir, "hosts"), []byte(hosts), 0o600)); err != nil {
		t.Fatal(err)
	}
	return &site{t, dir, bin, time.Now().Add(settle)}
}

func (s *site) command(format string, args ...any) *exec.Cmd {
	cmd := exec.CommandContext(s.Context(), filepath.Join(s.bin, "voltmesh-lab"), strings.Fields(fmt.Sprintf(format, args...))...)
	cmd.Dir = s.dir
	return cmd
}

func (s *site) machine(index int) *exec.Cmd {
	return s.command("run ring --hosts hosts --index %d --start %s --overtime 8s --dir data --journal %[1]d.journal --history %[1]d.history",
		index, s.start.Format(time.RFC3339Nano))
}

func (s *site) expect(cmd *exec.Cmd, status int, want string) {
	if output, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != status || !strings.Contains(string(output), want) {
		s.Errorf("%s gave %v, want status %d and %q\n%s", cmd, err, status, want, output)
	}
}

// killAfter runs a lab until it has said something, and then gives it SIGKILL.
func (s *site) killAfter(cmd *exec.Cmd, words string) {
	progress, err := cmd.StderrPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		s.Fatal(err)
	}
	defer cmd.Wait()
	defer cmd.Process.Kill()
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if s.Log(lines.Text()); strings.Contains(lines.Text(), words) {
			return
		}
	}
	s.Errorf("the lab never said %q", words)
}

func TestRejoining(t *testing.T) {
	long.Test(t)
	bin := t.TempDir()
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", bin, ".", "../voltmesh").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Run("two outages leave one history", func(t *testing.T) {
		t.Parallel()
		s := newSite(t, bin, 3, 12*time.Second,
			scenario.Fault{At: 1200 * time.Millisecond, Action: scenario.Cut, Target: 2},
			scenario.Fault{At: 1500 * time.Millisecond, Action: scenario.Snapshot, Target: 2},
			scenario.Fault{At: 4500 * time.Millisecond, Action: scenario.Restore, Target: 2})
		s.expect(s.command("outage ring --hosts hosts --index 1 --from 1s --to 2500ms"), 0, "2 nodes")
		s.expect(s.command("outage ring --hosts hosts --index 1 --from 4s --to 6s"), 0, "2 nodes")
		others := make(chan bool, 2)
		for _, index := range []int{0, 2} {
			go func() { s.expect(s.machine(index), 0, "saved its history"); others <- true }()
		}
		s.killAfter(s.machine(1), "Time 0 is in")
		s.killAfter(s.machine(1), "journal is synced")
		s.killAfter(s.machine(1), "journal is synced")
		time.Sleep(time.Until(s.start.Add(4600 * time.Millisecond)))
		s.expect(s.machine(1), 0, "Rejoining at")
		<-others
		<-others
		s.expect(s.machine(1), 0, "has finished the run")
		s.judge()
	})
	t.Run("an outage that is not listed fails the run", func(t *testing.T) {
		t.Parallel()
		s := newSite(t, bin, 2, 2*time.Second)
		s.expect(s.command("outage ring --hosts hosts --index 0,1 --from 100ms --to 300ms"), 0, "4 nodes")
		s.killAfter(s.machine(0), "journal is synced")
		time.Sleep(time.Until(s.start.Add(400 * time.Millisecond)))
		s.expect(s.machine(0), 1, "FAIL: the machine cannot rejoin")
		s.start = s.start.Add(time.Hour)
		s.expect(s.machine(0), 2, "another run")
	})
}

func (s *site) judge() {
	ring, err := scenario.Read(filepath.Join(s.dir, "ring"))
	paths, _ := filepath.Glob(filepath.Join(s.dir, "*.history"))
	h, loadErr := history.Load(paths...)
	if err := errors.Join(err, loadErr); err != nil {
		s.Fatal(err)
	}
	r, err := check.Judge(ring, h)
	if err != nil {
		s.Fatal(err)
	}
	if skipped := 2 * (30 + 40); !r.Passed() || len(h.Offers) != len(ring.Traffic) || r.Skipped != skipped || r.Delivered == 0 || r.SettleS == nil {
		s.Errorf("%d offers for %d rows, of which %d should be skipped\n%s", len(h.Offers), len(ring.Traffic), skipped, r.Verdict())
	}
	if want := 2 + 3*2 + 2; len(h.Measures.Processes) != want {
		s.Errorf("%d processes were measured, want %d", len(h.Measures.Processes), want)
	}
	if left, err := os.ReadDir(filepath.Join(s.dir, "data")); len(left) > 0 {
		s.Errorf("the finished run left %v (%v)", left, err)
	}
	s.Log(r.Verdict())
}

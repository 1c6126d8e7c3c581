package drive

import (
	"context"
	"encoding/csv"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// A process is a program that runs until it is stopped.
type process struct {
	cmd  *exec.Cmd
	log  string
	over chan struct{}
	err  error // once it is over
}

func start(log, program string, args ...string) (*process, error) {
	file, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	p := &process{cmd: exec.Command(program, args...), log: log, over: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = file, file
	if err := p.cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(p.over)
		p.err = p.cmd.Wait()
	}()
	return p, nil
}

// stop sends a signal and waits for the end. The error of a process that did not exit with 0 has the end of its log.
func (p *process) stop(signal os.Signal) error {
	_ = p.cmd.Process.Signal(signal) // it may be over already
	if <-p.over; p.err != nil {
		text, _ := os.ReadFile(p.log)
		return fmt.Errorf("%w: %s", p.err, text[max(0, len(text)-2000):])
	}
	return nil
}

// up starts the network with `voltmesh-lab up`, and waits until it lists its nodes.
func (d *driver) up(ctx context.Context) (*process, error) {
	scenario := filepath.Join(d.dir, "scenario")
	if err := d.WriteScenario(scenario); err != nil {
		return nil, err
	}
	lab, err := start(filepath.Join(d.dir, "lab.log"), d.programs.Lab, "up", scenario, "--dir", d.netDir(), "--voltmesh", d.programs.Node, "--keep")
	if err != nil {
		return nil, err
	}
	for sleep(ctx, 100*time.Millisecond) {
		select {
		case <-lab.over:
			return nil, fmt.Errorf("voltmesh-lab up ended: %w", lab.stop(os.Interrupt))
		default:
		}
		if list, err := os.ReadFile(filepath.Join(d.netDir(), "nodes.csv")); err == nil {
			return lab, d.openNodes(string(list))
		}
	}
	return lab, ctx.Err()
}

func (d *driver) netDir() string { return filepath.Join(d.dir, "net") }

// keepOnlyLogs removes the nodes' stores and keys, which take gigabytes, once the lab has stopped.
func (d *driver) keepOnlyLogs() error {
	return filepath.WalkDir(d.netDir(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && filepath.Ext(path) != ".log" {
			err = os.Remove(path)
		}
		return err
	})
}

func (d *driver) openNodes(list string) error {
	reader := csv.NewReader(strings.NewReader(list))
	reader.FieldsPerRecord = 3
	rows, err := reader.ReadAll()
	for i := 1; err == nil && i < len(rows); i++ {
		n := &node{name: rows[i][0], dir: rows[i][1], flooding: make(chan struct{}, floodClients)}
		n.api, err = openAPI(n.dir, rows[i][2])
		d.nodes[n.name] = n
	}
	return err
}

// playFaults does the faults of one node or link, in their order.
func (d *driver) playFaults(ctx context.Context, faults []*record.Fault) error {
	for _, f := range faults {
		if !d.sleepUntil(ctx, f.At) {
			return nil
		}
		args := []string{"fault", "--dir", d.netDir(), f.Action, f.A}
		if f.B != "" {
			args = append(args, f.B)
		}
		if f.Action == "start" {
			d.nodes[f.A].started.Store(int64(d.now()))
			d.nodes[f.A].boots.Add(1)
		}
		d.faulting <- struct{}{}
		f.Begun = d.now()
		output, err := exec.CommandContext(ctx, d.programs.Lab, args...).CombinedOutput()
		f.Done = d.now()
		<-d.faulting
		if err != nil && f.Action == "give-up" { // the node should have been waiting, and the rest of the record may show why not
			d.probe(fmt.Sprint(f.A, " gives up ", f.B), string(output))
		} else if err != nil {
			return fmt.Errorf("voltmesh-lab %v: %w: %s", args, err, output)
		}
	}
	return nil
}

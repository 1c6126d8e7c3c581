//go:build linux

package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/lab/fleet/child"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// The lab's own entries in a node's folder.
const (
	logFile     = "node.log"
	snapshotDir = "snapshot"
)

const (
	crashesShown = 3
	crashLogTail = 4000 // bytes
)

var (
	errNotRunning = errors.New("it is not running")
	errRefused    = errors.New("the command failed")
)

// A member is a node on this machine, through all its boots.
type member struct {
	fleet                 *fleet
	node                  int
	name, dir, api, token string

	faults sync.Mutex // held for the whole of a fault

	mu      sync.Mutex
	boots   []*boot
	live    *boot // nil while the node is killed
	paused  bool
	started chan struct{} // closed while live is set
}

// A boot is one process of a node.
type boot struct {
	process *child.Process
	client  *client.Client
	ready   chan struct{}      // closed once the API is up or the boot is over
	over    context.CancelFunc // says that it is over
	tally   tally              // guarded by the member's mu
}

// apply carries out a fault on the node, or says why the node's state doesn't allow it. What it does to the
// node's folder is synced, so that a power cut cannot undo it.
func (m *member) apply(action scenario.Action) (err error) {
	m.faults.Lock()
	defer m.faults.Unlock()
	m.noticeCrash()
	b, paused := m.state()
	data, snapshot := filepath.Join(m.dir, folder.DataDir), filepath.Join(m.dir, snapshotDir)
	switch needsKilled := action == scenario.Start || action.LosesDisk(); {
	case needsKilled && b != nil:
		err = errors.New("it has not been killed")
	case !needsKilled && b == nil:
		err = errNotRunning
	case action == scenario.Start:
		err = m.start()
	case action == scenario.Kill:
		m.retire(b)
	case action == scenario.Pause:
		m.setPaused(b, true)
		b.process.Freeze()
	case action == scenario.Resume:
		b.process.Signal(syscall.SIGCONT)
		m.setPaused(b, false)
	case action == scenario.Snapshot:
		b.process.Freeze()
		err = replaceDir(snapshot, data)
		if !paused {
			b.process.Signal(syscall.SIGCONT)
		}
		err = errors.Join(err, syncTree(snapshot))
	case action == scenario.Rollback:
		err = restore(data, snapshot)
	case action == scenario.RollbackImage:
		err = restore(data, snapshot)
		if err == nil {
			err = store.Adopt(m.dir)
		}
	case action == scenario.Wipe:
		err = errors.Join(os.RemoveAll(data), folder.SyncDir(m.dir))
	}
	if err != nil {
		return fmt.Errorf("cannot %s %s: %w", action, m.name, err)
	}
	return nil
}

// giveUp runs the command that an owner would, once the node's API is up.
func (m *member) giveUp(ctx context.Context, friend string) error {
	m.faults.Lock()
	defer m.faults.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	b := m.running()
	if b == nil || !closes(ctx, b.ready) {
		return fmt.Errorf("%s cannot give up %s: %w", m.name, friend, errNotRunning)
	}
	output, err := exec.CommandContext(ctx, m.fleet.Binary, "friend", "give-up", friend, "--dir", m.dir).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s cannot give up %s: %w (%w): %s", m.name, friend, errRefused, err, bytes.TrimSpace(output))
	}
	return nil
}

func restore(data, snapshot string) error {
	if _, err := os.Stat(snapshot); err != nil {
		return errors.New("it has no snapshot")
	}
	return errors.Join(replaceDir(data, snapshot), syncTree(data))
}

// replaceDir makes to a copy of from. A node that has only just started may have no data yet.
func replaceDir(to, from string) error {
	if err := errors.Join(os.RemoveAll(to), os.Mkdir(to, 0o700), os.MkdirAll(from, 0o700)); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// start does not wait for the API, so that the node's next fault is on time even if it strikes during the boot.
func (m *member) start() error {
	if err := m.fleet.relay.ResetRadios(m.node); err != nil {
		return err
	}
	argv := []string{m.fleet.Binary, "run", "--dir", m.dir}
	process, err := child.Start(argv, []string{"GOMAXPROCS=1"}, filepath.Join(m.dir, logFile))
	if err != nil {
		return err
	}
	ctx, over := context.WithCancel(context.Background())
	b := &boot{process: process, client: client.New(m.api, m.token), ready: make(chan struct{}), over: over}
	b.client.HTTP.Transport.(*http.Transport).MaxIdleConnsPerHost = 2
	b.tally.runningSince = time.Now()
	go func() {
		defer close(b.ready)
		for pause := 5 * time.Millisecond; sleep(ctx, pause) && b.client.Health(ctx) != nil; {
			pause = min(pause*3/2, 250*time.Millisecond)
		}
	}()

	m.mu.Lock()
	defer m.mu.Unlock()
	m.boots, m.live, m.paused = append(m.boots, b), b, false
	close(m.started)
	return nil
}

// retire kills a boot's process and waits for its end. It reports false if the boot was over already.
func (m *member) retire(b *boot) bool {
	m.mu.Lock()
	live := b != nil && m.live == b
	if live {
		m.live, m.started = nil, make(chan struct{})
		b.tally.setRunning(false)
	}
	m.mu.Unlock()
	if live {
		b.process.Signal(syscall.SIGKILL)
		b.process.Wait()
		b.over()
		b.client.Close()
	}
	return live
}

func (m *member) shutDown() error {
	b, _ := m.state()
	m.retire(b)
	return nil
}

// noticeCrash retires and reports a process that has ended although the lab did not kill it.
func (m *member) noticeCrash() {
	b, _ := m.state()
	if b == nil {
		return
	}
	if how, ended := b.process.Ended(); ended && m.retire(b) && m.fleet.crashes.Add(1) <= crashesShown {
		text, _ := os.ReadFile(filepath.Join(m.dir, logFile))
		m.fleet.log.Printf("%s crashed (%s). Its log ends:\n%s", m.name, how, text[max(0, len(text)-crashLogTail):])
	}
}

func (m *member) setPaused(b *boot, paused bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.paused = paused
	b.tally.setRunning(!paused)
}

func (m *member) state() (live *boot, paused bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.live, m.paused
}

// running returns the node's boot, or nil if it is killed or paused.
func (m *member) running() *boot {
	if b, paused := m.state(); !paused {
		return b
	}
	return nil
}

// await waits while the node is killed or booting. It returns nil if ctx ends first.
func (m *member) await(ctx context.Context) *boot {
	for {
		m.mu.Lock()
		b, started := m.live, m.started
		m.mu.Unlock()
		if b != nil && closes(ctx, b.ready) {
			return b
		}
		if !closes(ctx, started) {
			return nil
		}
	}
}

// closes reports whether the channel was closed before ctx ended.
func closes(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

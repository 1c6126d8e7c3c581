//go:build linux

package fleet

import (
	"context"
	"errors"
	"io"
	"log"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/voltmesh/internal/lab/fleet/udprelay"
	"harborline.example/voltmesh/internal/lab/port"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	// A node takes the relay's socket, the hold on its API port, two long polls and up to two idle connections.
	filesPerNode = 6
	spareFiles   = 200
	atOnce       = 32  // nodes that the lab works on together when it goes through all of them
	gcPercent    = 400 // each collection stops the relay too, for milliseconds on a busy machine
	sweepEvery   = 500 * time.Millisecond
)

// Options are what Run and Up share.
type Options struct {
	Binary        string           // the voltmesh program, or "" to find or build it
	Dir           string           // where to make the folder for the nodes, or "" for a temporary place on a real disk
	Keep          bool             // leaves the nodes' folders and logs behind
	Seed          uint64           // decides the keys and the links' losses
	Clients       scenario.Clients // their kind, for Run
	Unasked       bool             // every node has ask_first = false
	WebSocket     float64          // the share of the links, from 0 to 1, that are on WebSocket
	SettleTimeout time.Duration    // how long to wait for the network to settle before going on without that
	Progress      io.Writer        // gets lines for a person
	Notes         io.Writer        // if set, gets a line of JSON for each node in trouble, every few seconds of a Run
}

// A fleet is the processes on this machine and the relay between them.
type fleet struct {
	Options
	scenario   *scenario.Scenario
	edges      [][]scenario.Edge
	log        *log.Logger
	trunk      *udprelay.TrunkConfig // nil if every node is on this machine
	root       string
	needed     bool // the root, by a lab that may rejoin
	relay      *udprelay.Relay
	meters     *radio.Meters
	webSockets []int     // the links that are on WebSocket, in order
	members    []*member // the nodes on this machine
	byNode     []*member // nil for a node on another machine
	launched   time.Time
	crashes    atomic.Int64
	counts     map[string]float64 // for the report
	undo       []func() error     // in the order of doing
}

// newFleet does nothing yet. Whatever follows, the fleet must be closed.
func newFleet(s *scenario.Scenario, o Options, trunk *udprelay.TrunkConfig) *fleet {
	f := &fleet{
		Options: o, scenario: s, edges: s.Edges(), log: log.New(o.Progress, "", 0), trunk: trunk,
		byNode: make([]*member, len(s.Nodes)), counts: map[string]float64{},
		meters:     radio.NewMeters(s),
		webSockets: drawLinks(len(s.Links), o.WebSocket, o.Seed),
	}
	for node := range s.Nodes {
		if trunk == nil || trunk.MachineOf[node] == trunk.Index {
			f.byNode[node] = &member{fleet: f, node: node, name: s.Nodes[node].Name, started: make(chan struct{})}
			f.members = append(f.members, f.byNode[node])
		}
	}
	return f
}

// launch starts this machine's nodes in new folders.
func (f *fleet) launch(ctx context.Context) error {
	if err := f.makeRoot(); err != nil {
		return err
	}
	if err := f.prepare(ctx, 0); err != nil {
		return err
	}
	return f.startAll(ctx)
}

// prepare does all that comes between having a root and starting a node. relayPort is zero, or else that of an
// earlier lab whose folders are in the root.
func (f *fleet) prepare(ctx context.Context, relayPort uint16) (err error) {
	if err := errors.Join(f.checkOpenFiles(), checkThreads("/proc", len(f.members))); err != nil {
		return err
	}
	if f.Binary, err = f.findBinary(ctx); err != nil {
		return err
	}
	if err := f.startRelay(relayPort); err != nil {
		return err
	}
	if relayPort == 0 {
		err = f.writeFolders()
	} else {
		err = f.readFolders()
	}
	debug.FreeOSMemory() // reading a large scenario leaves much garbage
	debug.SetGCPercent(gcPercent)
	f.undo = append(f.undo, func() error { return f.each((*member).shutDown) }, f.sweep())
	return err
}

func (f *fleet) startAll(ctx context.Context) error {
	f.log.Printf("Starting %d nodes in %s.", len(f.members), f.root)
	f.launched = time.Now()
	return f.each(func(m *member) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return m.apply(scenario.Start)
	})
}

func (f *fleet) startRelay(number uint16) (err error) {
	if number == 0 && f.trunk != nil { // a lab that rejoins needs the same one
		var claim io.Closer
		if number, claim, err = port.ForLab(); err != nil {
			return err
		}
		f.undo = append(f.undo, claim.Close)
	}
	config := udprelay.Config{Nodes: len(f.scenario.Nodes), Seed: f.Seed, Trunk: f.trunk, Port: number, WebSockets: f.webSockets, Meters: f.meters}
	for i, links := range f.scenario.LinksOnMedia() {
		if len(links) > 0 {
			config.Media = append(config.Media, udprelay.Medium{Medium: f.scenario.Media[i], Links: links})
		}
	}
	if len(f.webSockets) > 0 {
		f.counts["websocket_links"] = float64(len(f.webSockets))
	}
	config.Links = make([]udprelay.Link, 0, len(f.scenario.Links))
	for _, l := range f.scenario.Links {
		conditions := radio.Conditions{Delay: l.Delay, KbitPerS: float64(l.KbitPerS), Loss: l.Loss}
		config.Links = append(config.Links, udprelay.Link{A: l.A, B: l.B, Conditions: conditions})
	}
	if f.relay, err = udprelay.Start(config); err == nil {
		f.undo = append(f.undo, func() error { f.relay.Close(); return nil })
	}
	return err
}

// sweep looks out for nodes that end by themselves, until stop is called.
func (f *fleet) sweep() (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var sweeping sync.WaitGroup
	sweeping.Go(func() {
		for sleep(ctx, sweepEvery) {
			for _, m := range f.members {
				m.noticeCrash()
			}
		}
	})
	return func() error { cancel(); sweeping.Wait(); return nil }
}

// apply carries out one fault, as far as it concerns this machine.
func (f *fleet) apply(ctx context.Context, fault scenario.Fault) error {
	if fault.Action.OnLink() {
		f.relay.SetCut(fault.Target, fault.Action == scenario.Cut)
		return nil
	}
	if fault.Action == scenario.GiveUp {
		_, friend := f.scenario.Names(fault)
		return f.byNode[fault.Target].giveUp(ctx, friend)
	}
	return f.byNode[fault.Target].apply(fault.Action)
}

// each calls do for every node on this machine, and returns the first error.
func (f *fleet) each(do func(*member) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, m := range f.members {
		group.Go(func() error { return do(m) })
	}
	return group.Wait()
}

// close ends the processes, and frees all that the fleet holds.
func (f *fleet) close() (err error) {
	for i := len(f.undo) - 1; i >= 0; i-- {
		err = errors.Join(err, f.undo[i]())
	}
	return err
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

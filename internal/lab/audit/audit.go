// Package audit checks the promises from outside. It uses only the programs' commands and plain HTTP, and imports
// nothing of the node, its client or the lab, so that a mistake there can't hide itself here. A test guards that.
//
// A plan is drawn from a seed, driven on real processes into a record, and judged.
package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"harborline.example/voltmesh/internal/lab/audit/drive"
	"harborline.example/voltmesh/internal/lab/audit/plan"
	"harborline.example/voltmesh/internal/lab/audit/record"
)

const byHand = "hand"

// Networks lists those of a whole round.
var Networks = append(slices.Clone(plan.Names), byHand)

// A Round is some networks, played at the same time.
type Round struct {
	Seed     uint64
	Networks []string
	Programs string // the folder of voltmesh and voltmesh-lab
	Out      string // a new folder for the records, or empty
}

// Play returns the record of each network that could be played, and an error for the others.
func (r Round) Play(ctx context.Context) (records []*record.Network, err error) {
	for _, name := range r.Networks {
		n := &record.Network{Name: name}
		if name != byHand {
			if n, err = plan.New(name, r.Seed); err != nil {
				return nil, err
			}
		}
		records = append(records, n)
	}
	if r.Programs, err = filepath.Abs(r.Programs); err != nil {
		return nil, err
	}
	if r.Out != "" {
		err = os.Mkdir(r.Out, 0o755)
	} else if r.Out, err = os.MkdirTemp("/var/tmp", "voltmesh-audit-"); err == nil { // /tmp may be in memory
		defer os.RemoveAll(r.Out)
	}
	if err != nil {
		return nil, err
	}
	failures := make([]error, len(records))
	var playing sync.WaitGroup
	for i, n := range records {
		playing.Go(func() {
			if err := r.play(ctx, n); err != nil {
				records[i], failures[i] = nil, fmt.Errorf("%s: %w", n.Name, err)
			}
		})
	}
	playing.Wait()
	return slices.DeleteFunc(records, func(n *record.Network) bool { return n == nil }), errors.Join(failures...)
}

func (r Round) play(ctx context.Context, n *record.Network) error {
	dir, play := filepath.Join(r.Out, n.Name), drive.Play
	if n.Name == byHand {
		play = drive.ByHand
	}
	programs := drive.Programs{Node: filepath.Join(r.Programs, "voltmesh"), Lab: filepath.Join(r.Programs, "voltmesh-lab")}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	if err := play(ctx, n, programs, dir); err != nil {
		return err
	}
	return n.Save(dir + ".json.gz")
}

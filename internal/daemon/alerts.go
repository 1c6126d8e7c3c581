package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/alerts"
)

// startPatience is a little more than an ordinary start takes.
const startPatience = 11 * time.Second

// The methods below are the part of [api.Backend] for alerts.

func (d *daemon) StartAlert(a mail.Alert) (mail.AlertState, error) {
	p := d.line.join(a.Names...)
	defer p.leave()
	return d.onceStarted(p, func(now time.Duration, done func(mail.AlertState, error)) { d.node.StartAlert(now, a, done) })
}

func (d *daemon) CancelAlert(id string) (mail.AlertState, error) {
	state, err := d.onceStarted(nil, func(now time.Duration, done func(mail.AlertState, error)) { d.node.CancelAlert(now, id, done) })
	return state, d.orUnimported(err)
}

func (d *daemon) Alert(id string) (state mail.AlertState, err error) {
	err = d.read(func(now time.Duration) error { state, err = d.node.Alert(now, id); return err })
	return state, d.orUnimported(err)
}

func (d *daemon) Alerts() (states []mail.AlertState, err error) {
	err = d.read(func(now time.Duration) error { states, err = d.node.Alerts(now); return err })
	return states, err
}

func (d *daemon) AlertTraces() (traces []mail.AlertTrace, err error) {
	err = d.read(func(now time.Duration) error { traces, err = d.node.AlertTraces(now); return err })
	return traces, err
}

// onceStarted lets a call wait for an ordinary start, as an offer does.
func (d *daemon) onceStarted(p *place, call func(now time.Duration, done func(mail.AlertState, error))) (mail.AlertState, error) {
	over := time.After(startPatience)
	for p.wait(); ; {
		opened := d.OutcomeGrowth()
		state, err := await(d, d.ended, handOver(p, call))
		if closed, is := errors.AsType[*mail.Closed](err); !is || closed.Behind || closed.Cloned {
			return state, err
		}
		select {
		case <-opened:
		case <-over:
			return state, err
		case <-d.ended:
			return state, err
		}
	}
}

// orUnimported keeps the node from saying that it has no such alert while one may still be in a file.
func (d *daemon) orUnimported(err error) error {
	if errors.Is(err, mail.ErrNoSuchAlert) && d.importing.Load() {
		return &mail.Closed{Cause: "it has yet to take over the alerts of an earlier release"}
	}
	return err
}

func (d *daemon) readOldAlerts() []lists.OldFile {
	return lists.ReadOld(filepath.Join(d.options.Dir, folder.DataDir))
}

// importAlerts needs the mutex. It moves the alerts of an earlier release into the log, and goes on trying until only
// damaged files are left. It logs each trouble that is not among those told.
func (d *daemon) importAlerts(ctx context.Context, files []lists.OldFile, told []string) {
	if d.importing.Store(len(files) > 0); len(files) == 0 {
		return
	}
	results := make(chan lists.OldFile, len(files))
	for _, file := range files {
		if file.Err != nil {
			results <- file
		} else {
			d.node.ImportAlert(d.now, file.OldAlert, func(err error) { file.Err = err; results <- file })
		}
	}
	go func() {
		again := false
		for range files {
			select {
			case <-ctx.Done():
				return
			case file := <-results:
				again = !d.endImport(file, &told) || again
			}
		}
		if d.importing.Store(again); !again {
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(reopenPause):
			files := d.readOldAlerts()
			d.event(func(time.Duration) { d.importAlerts(ctx, files, told) })
		}
	}()
}

// endImport reports whether nothing more can be done for a file.
func (d *daemon) endImport(file lists.OldFile, told *[]string) bool {
	if d.halted.Load() { // the core's answers no longer count
		return false
	}
	if file.Err == nil {
		// A file that stays, or comes back after a power cut, is known by its id.
		if os.Remove(file.Path) == nil {
			os.Remove(filepath.Dir(file.Path)) // if it is empty
		}
		return true
	}
	damaged := errors.Is(file.Err, lists.ErrDamaged) || errors.Is(file.Err, alerts.ErrAltered)
	switch {
	case slices.Contains(*told, file.Path):
	case damaged:
		d.log.Printf("the alert in %s goes to no further names: %v", file.Path, file.Err)
	default:
		d.log.Printf("the alert in %s waits, and is tried again every %s: %v", file.Path, reopenPause, file.Err)
	}
	*told = append(slices.DeleteFunc(*told, func(path string) bool { return path == file.Path }), file.Path)
	return damaged
}

// makeUpReceipts is for the first boot after v0.4, whose commands left none. If the node has lost nothing since one of its
// alerts began, that run has either finished or still has its file.
func (d *daemon) makeUpReceipts(ctx context.Context) {
	for {
		opened := d.OutcomeGrowth()
		states, err := d.Alerts()
		for _, a := range states {
			if a.Inherited {
				folder.SaveReceipt(d.options.Dir, a.ID) // without it, a repeat is only refused
			}
		}
		if err == nil {
			return
		}
		select {
		case <-opened:
		case <-time.After(reopenPause):
		case <-ctx.Done():
			return
		}
	}
}

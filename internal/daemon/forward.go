package daemon

import (
	"context"
	"reflect"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/apps/forward"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

// forwards follow the settings while the node runs.
type forwards struct {
	ctx     context.Context // of the boot
	failing unserved        // by name

	mu       sync.Mutex // guards the rest
	settings []folder.Forward
	stop     func() // returns once they have ended
}

func (d *daemon) setForwards(settings []folder.Forward) {
	f := &d.forwards
	f.mu.Lock()
	defer f.mu.Unlock()
	if reflect.DeepEqual(settings, f.settings) {
		return
	}
	old, stopOld, ended := f.settings, f.stop, make(chan struct{})
	ctx, cancel := context.WithCancel(f.ctx)
	f.settings, f.stop = settings, func() { cancel(); <-ended }
	go func() {
		defer close(ended)
		if stopOld != nil {
			stopOld()
		}
		for _, one := range old {
			f.failing.set(string(one.Name), nil)
		}
		forward.Run(ctx, forwarded{d}, d.options.Dir, settings)
	}()
}

// forwarded is a [forward.Node].
type forwarded struct{ *daemon }

func (d forwarded) Next(reader identity.Name) (next []client.Message, _ string, _ error) {
	messages, cursor, err := d.InboxOf(reader, "", 1)
	for _, m := range messages {
		next = append(next, api.MessageJSON(m))
	}
	return next, cursor, err
}

func (d forwarded) Ack(reader identity.Name, cursor string) error {
	if book, err := d.Conversations(); err == nil {
		book.BeforeAck()
	}
	return d.daemon.Ack(reader, cursor)
}

func (d forwarded) Readers() (states []readers.State, err error) {
	err = d.read(func(now time.Duration) error { states, err = readers.Of(d.node).States(now); return err })
	return states, err
}

func (d forwarded) Tried(name identity.Name, err error) { d.forwards.failing.set(string(name), err) }

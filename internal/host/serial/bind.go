// Package serial carries the packets of a node's links over radios that speak KISS on a serial line. Each packet is one
// frame, with no address: all on the channel hear it, and only its friend can open it.
package serial

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"go.bug.st/serial"

	"harborline.example/voltmesh/internal/mesh/link"
)

const (
	reopenPause = time.Second
	mostQueued  = 64
)

var errNoAirtime = errors.New("its airtime is used up")

// A Bind is all of a node's radios. It is safe for concurrent use.
type Bind struct {
	ctx     context.Context
	receive func(from link.Endpoint, packet []byte)
	ledger  ledger

	mu     sync.Mutex
	radios map[string]*radio // by device
	listed bool              // until Listen is first called, any radio may be used
}

type radio struct {
	queue   chan []byte
	written time.Time     // in the ledger
	noted   time.Duration // what was owed then

	// Guarded by the Bind's mutex:
	address   Address // as last used
	airtime   airtime
	accounted bool // the ledger has been read
	wanted    bool // some friend has it
	served    bool
	failure   error
}

// NewBind makes one that lasts until ctx ends. It calls receive on each radio's own goroutine. It takes the name of the
// system's boot, if that is known.
func NewBind(ctx context.Context, airtime File, boot string, receive func(from link.Endpoint, packet []byte)) *Bind {
	return &Bind{ctx: ctx, receive: receive, ledger: ledger{file: airtime, boot: boot}, radios: map[string]*radio{}}
}

// Listen keeps these radios open, and no others. Nothing is sent to a friend that is revoked, but its new keys must be heard.
func (b *Bind) Listen(all []Address) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.listed = true
	for _, r := range b.radios {
		r.wanted = false
	}
	for _, a := range all {
		b.use(a).wanted = true
	}
	for _, r := range b.radios {
		if !r.wanted && r.served {
			r.review()
		}
	}
}

// review has the device closed, if it is not wanted as it was opened. It needs the Bind's mutex.
func (r *radio) review() {
	if len(r.queue) == 0 {
		r.queue <- nil
	}
}

// use needs the mutex.
func (b *Bind) use(a Address) *radio {
	r := b.radios[a.Device]
	if r == nil {
		r = &radio{queue: make(chan []byte, mostQueued)}
		b.radios[a.Device] = r
	}
	if r.address = a; !r.served {
		r.served = true
		go b.serve(r, a)
	}
	return r
}

// Send never waits. It reports false if the endpoint is of another transport.
func (b *Bind) Send(to link.Endpoint, packet []byte) (ours bool) {
	a, ours := to.(Address)
	if !ours || len(packet) > a.MTU {
		return ours
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.listed {
		b.use(a).wanted = true
	}
	r := b.radios[a.Device]
	if r == nil || !r.wanted {
		return true
	}
	if r.address = a; a.limited() && !r.accounted { // the limit may be new
		r.review()
	}
	switch {
	case len(r.queue) == mostQueued || r.failure != nil && r.failure != errNoAirtime || a.limited() && !r.accounted:
	case r.airtime.admit(time.Now(), a, packet):
		r.failure = nil
		r.queue <- Frame(packet)
	default:
		r.failure = errNoAirtime
	}
	return true
}

// Failure says why a radio cannot be used, or is nil.
func (b *Bind) Failure(to link.Endpoint) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if a, ours := to.(Address); ours && b.radios[a.Device] != nil && b.radios[a.Device].failure != nil {
		return fmt.Errorf("the radio at %s cannot be used: %w", a.Device, b.radios[a.Device].failure)
	}
	return nil
}

func (b *Bind) locked(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

// serve opens a device again for as long as it is wanted.
func (b *Bind) serve(r *radio, a Address) {
	for again := true; again; {
		port, err := open(a)
		if b.locked(func() { r.failure = err }); err == nil {
			b.readAccount(r, a)
			err = b.carry(r, port, a)
			b.locked(func() { r.failure = err })
		}
		time.Sleep(reopenPause)
		b.locked(func() {
			r.served = r.wanted && b.ctx.Err() == nil
			again, a = r.served, r.address
			for !again && len(r.queue) > 0 {
				<-r.queue
			}
		})
	}
}

// open goes by the device's name first. A friend's card can name any file, and merely opening some devices has effects.
func open(a Address) (serial.Port, error) {
	path, err := filepath.EvalSymlinks(a.Device)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc([]string{"/dev/tty", "/dev/pts/", "/dev/rfcomm", "/dev/cu."}, func(kind string) bool { return strings.HasPrefix(path, kind) && path != kind }) {
		return nil, errors.New("it is not a serial port")
	}
	return serial.Open(path, &serial.Mode{BaudRate: a.Baud})
}

func (b *Bind) carry(r *radio, port serial.Port, opened Address) error {
	address := func() (a Address) {
		b.locked(func() { a = r.address })
		return a
	}
	ctx, stop := context.WithCancelCause(b.ctx)
	defer stop(nil)
	context.AfterFunc(ctx, func() { port.Close() })
	go func() { stop(ReadFrames(port, func(packet []byte) { b.receive(address(), packet) })) }()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case frame := <-r.queue:
			var stale bool
			if b.locked(func() { stale = !r.wanted || r.address.Baud != opened.Baud || r.address.limited() && !r.accounted }); stale {
				return nil
			}
			b.writeAccount(r, opened)
			if _, err := port.Write(frame); err != nil {
				return err
			}
		}
	}
}

package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strconv"
	"time"

	"harborline.example/voltmesh/internal/host/inet"
	"harborline.example/voltmesh/internal/host/udp"
)

// A socket can stop working for good while the node runs, and is then made anew at the same address.
//
//   - One that is bound to a link-local address is tied to its interface's number, and an interface that is made
//     again has another.
//   - Packets count against a socket's buffer until they have left the machine. So an interface that has stalled fills
//     it, and then nothing can be sent on any other. A new socket has an empty buffer.
const interfacePoll = 2 * time.Second

// A binding holds a setting's address for a whole boot.
type binding[T io.Closer] struct {
	setting, address string
	open             opener[T]
	device           int             // see deviceOf; as it was when the address was bound
	spoilt           <-chan struct{} // asks for a new socket
	leave            func()          // is called before one is closed
	use              func(T)         // is given each new one
}

// keepSocket serves the friends' socket and its successors, until ctx ends.
func (d *daemon) keepSocket(ctx context.Context) {
	first := d.udp.Socket()
	binding[*udp.Socket]{
		setting: "listen", address: withPort(d.settings.Listen, first.LocalAddr()), open: udp.Listen, device: d.devices["listen"], spoilt: d.udp.Full(),
		leave: func() { d.locked(d.udp.Retire) },
		use: func(s *udp.Socket) {
			if !d.locked(func() { d.udp.Serve(s) }) {
				s.Close()
			}
		},
	}.keep(ctx, d, first)
}

// keepWebSocket is the same for the friends' listener. The node runs without it until its address can be bound.
func (d *daemon) keepWebSocket(ctx context.Context) {
	b := d.listening("listen_ws", d.settings.ListenWS, d.websocket.Serve)
	first, ok := b.await(ctx, d)
	if !ok {
		return
	}
	d.log.Printf("friends can also link at ws://%s", first.Addr())
	b.address = withPort(b.address, first.Addr())
	b.keep(ctx, d, first).Close()
}

func (d *daemon) listening(setting, address string, serve func(net.Listener) error) binding[net.Listener] {
	return binding[net.Listener]{
		setting: setting, address: address, open: listenTCP, device: d.devices[setting], leave: func() {},
		use: func(l net.Listener) {
			go func() {
				if err := serve(l); !errors.Is(err, net.ErrClosed) {
					d.stop(err)
				}
			}()
		},
	}
}

// withPort is a setting's address with the port that was bound, which differs if the setting has 0.
func withPort(setting string, bound net.Addr) string {
	host, _, _ := net.SplitHostPort(setting)
	_, port, _ := net.SplitHostPort(bound.String())
	return net.JoinHostPort(host, port)
}

func (b binding[T]) keep(ctx context.Context, d *daemon, current T) (last T) {
	for {
		b.use(current)
		if !b.awaitFailure(ctx) {
			return current
		}
		b.leave()
		current.Close()
		next, ok := b.await(ctx, d)
		if !ok {
			return current
		}
		current = next
	}
}

// await binds the address as soon as it can. It reports false if ctx ends first.
func (b *binding[T]) await(ctx context.Context, d *daemon) (T, bool) {
	for logged := false; ; logged = true {
		b.device = deviceOf(b.address)
		opened, err := b.open(ctx, net.ListenConfig{Control: inet.BindInAdvance}, b.address)
		if err == nil {
			d.unserved.set(b.setting, nil)
			return opened, true
		}
		d.unserved.set(b.setting, fmt.Errorf("%w; free that address, or change the setting and restart", err))
		if !logged {
			d.log.Printf("the address of %q cannot be bound, and is tried until it can: %v", b.setting, err)
		}
		if !pause(ctx, bindPause) {
			return opened, false
		}
	}
}

// awaitFailure reports false if ctx ends first.
func (b binding[T]) awaitFailure(ctx context.Context) bool {
	literal, _ := netip.ParseAddrPort(b.address)
	for {
		var poll <-chan time.Time
		if literal.Addr().Zone() != "" {
			poll = time.After(interfacePoll)
		}
		select {
		case <-ctx.Done():
			return false
		case <-b.spoilt:
			return true
		case <-poll:
			if now := deviceOf(b.address); now != 0 && now != b.device {
				return true
			}
		}
	}
}

// deviceOf is the number of the interface that an address's zone names now, or 0.
func deviceOf(address string) int {
	literal, _ := netip.ParseAddrPort(address)
	numbered, _ := inet.NumberZone(literal.Addr())
	device, _ := strconv.Atoi(numbered.Zone())
	return device
}

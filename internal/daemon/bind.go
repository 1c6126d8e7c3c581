package daemon

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/inet"
)

const bindPause = time.Second

// An opener binds an address.
type opener[T any] func(context.Context, net.ListenConfig, string) (T, error)

// bind opens a setting's address. One that the machine does not have yet is bound in advance where the system can,
// and is waited for otherwise. If ctx ends first, there is neither a result nor an error.
func bind[T any](ctx context.Context, d *daemon, setting, address string, open opener[T]) (none T, _ error) {
	settings := filepath.Join(d.options.Dir, folder.SettingsFile)
	opened, err := open(ctx, net.ListenConfig{}, address)
	if notUpYet(address, err) {
		d.log.Printf("%s is not up yet, and is used once it is; if it is wrong, change %q in %s (%v)", address, setting, settings, err)
	}
	for wait := time.Duration(0); notUpYet(address, err); wait = bindPause {
		if !pause(ctx, wait) {
			return none, nil
		}
		opened, err = open(ctx, net.ListenConfig{Control: inet.BindInAdvance}, address)
	}
	if err != nil {
		return none, fmt.Errorf("%w; free that address, or change %q in %s", err, setting, settings)
	}
	d.devices[setting] = deviceOf(address)
	return opened, nil
}

// pause reports false if ctx ends first.
func pause(ctx context.Context, wait time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(wait):
		return true
	}
}

// unserved has, by setting, why an address is not served as that says.
type unserved struct {
	mu     sync.Mutex
	causes map[string]error
}

func (u *unserved) set(setting string, cause error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.causes == nil {
		u.causes = map[string]error{}
	}
	if u.causes[setting] = cause; cause == nil {
		delete(u.causes, setting)
	}
}

func (u *unserved) all() (texts []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, setting := range slices.Sorted(maps.Keys(u.causes)) {
		texts = append(texts, fmt.Sprintf("%s (%v)", setting, u.causes[setting]))
	}
	return texts
}

func notUpYet(address string, err error) bool {
	_, unresolved := errors.AsType[*net.DNSError](err)
	literal, _ := netip.ParseAddrPort(address)
	// Package net leaves out a zone that names no interface, and the kernel then finds the address invalid.
	noInterface := literal.Addr().Zone() != "" && (errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENODEV))
	return unresolved || noInterface || errors.Is(err, syscall.EADDRNOTAVAIL)
}

func listenTCP(ctx context.Context, config net.ListenConfig, address string) (net.Listener, error) {
	config.SetMultipathTCP(false) // it gains nothing on loopback
	return inet.ListenOn(ctx, config, (*net.ListenConfig).Listen, "tcp", address)
}

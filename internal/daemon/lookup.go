package daemon

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"
)

// A friend's host name is looked up at the start, when its link goes down, and then at this pace until the link is up.
const (
	lookUpEvery   = 10 * time.Second
	lookUpTimeout = 5 * time.Second
)

// mostAddresses of each kind, IPv4 and IPv6, are taken from a name server's answer.
const mostAddresses = 8

// maintainFriends reloads on a signal and looks up host names, until ctx ends. It sleeps while all named friends are up.
func (d *daemon) maintainFriends(ctx context.Context) {
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.options.Reload:
			go d.reloadOrLog() // the disk may hang
			continue
		case <-d.friends.wake:
		case <-again:
		}
		again = nil
		var lookUps sync.WaitGroup
		d.locked(func() {
			for _, f := range d.friends.list {
				if f.named && (!f.up || !f.dial.IsValid()) {
					again = time.After(lookUpEvery)
					lookUps.Go(func() { d.lookUp(ctx, f) })
				}
			}
		})
		lookUps.Wait()
	}
}

// lookUp gives a friend its host's addresses.
// A failed look-up leaves the last address in use: in a storm, name servers go before radios do.
func (d *daemon) lookUp(ctx context.Context, f *friend) {
	addresses, err := resolve(ctx, f.Address, d.socket.reaches)
	d.event(func(now time.Duration) {
		if err == nil {
			f.dial, f.spares = addresses[0], addresses[1:]
			err = d.core.SetFriends(now, d.friends.forCore())
		}
		if err != nil && !f.failing && ctx.Err() == nil {
			d.log.Printf("no address for %s yet: %v", f.Certificate.Name, err)
		}
		f.failing = err != nil
	})
}

// resolve returns the usable addresses of HOST:PORT, IPv4 first. A zone becomes the number of its interface.
func resolve(ctx context.Context, address string, usable func(netip.Addr) bool) (addresses []netip.AddrPort, _ error) {
	host, digits, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	found, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	if err != nil {
		return nil, err
	}
	taken := map[bool]int{}
	for _, each := range found {
		ip, _ := netip.AddrFromSlice(each.IP)
		if _, err := strconv.Atoi(each.Zone); err != nil && each.Zone != "" {
			device, err := net.InterfaceByName(each.Zone)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", each.Zone, err)
			}
			each.Zone = strconv.Itoa(device.Index)
		}
		if ip = ip.Unmap().WithZone(each.Zone); usable(ip) && taken[ip.Is4()] < mostAddresses {
			taken[ip.Is4()]++
			addresses = append(addresses, netip.AddrPortFrom(ip, uint16(port)))
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%s has no address of the kind (IPv4 or IPv6) that this node listens on", host)
	}
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return slices.Compact(addresses), nil
}

package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/host/inet"
	"harborline.example/voltmesh/internal/host/udp"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/sorts"
)

// A friend's host name is looked up at the start, when its link goes down, and then at this pace until the link is up.
const (
	lookUpEvery = 10 * time.Second
	// A link that is up on another of its friend's addresses may be there only because the name has moved.
	lookUpUnusedEvery = 30 * time.Second
	// lookUpTimeout leaves the resolver time to wait for each of its servers in turn, more than once.
	lookUpTimeout = 2 * time.Minute
)

// mostAddresses of each kind, IPv4 and IPv6, are taken from a name server's answer.
const mostAddresses = 8

// A question is a look-up of HOST:PORT. The resolver holds back the IPv4 addresses until it has given up on the
// IPv6 ones, whose questions some routers drop. So the first kind is asked for by itself too.
type question struct {
	address  string
	onlyIPv4 bool
	servers  int64 // changes with the name servers and the hosts file, since a look-up keeps those that it began with
}

func serversChanged() (at int64) {
	for _, path := range []string{"/etc/resolv.conf", "/etc/hosts"} {
		if info, err := os.Stat(path); err == nil {
			at += info.ModTime().UnixNano()
		}
	}
	return at
}

// maintainFriends reloads on a signal and looks up host names, until ctx ends. It sleeps while all named friends are up and
// have one address each. No look-up waits for another.
func (d *daemon) maintainFriends(ctx context.Context) {
	var again <-chan time.Time
	asked := map[question]bool{} // and not yet answered; it needs the mutex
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
		servers := serversChanged()
		d.locked(func() {
			addresses, wait := d.friends.toLookUp(sync.OnceValue(d.addressesInUse))
			if wait > 0 {
				again = time.After(wait)
			}
			for _, address := range addresses {
				for _, q := range []question{{address, false, servers}, {address, true, servers}} {
					if usable := d.udp.Socket().Reaches; !asked[q] {
						asked[q] = true
						go func() {
							addresses, err := q.resolve(ctx, usable)
							d.event(func(now time.Duration) {
								if delete(asked, q); ctx.Err() == nil {
									d.takeAddresses(now, q, addresses, err)
								}
							})
						}()
					}
				}
			}
		})
	}
}

// toLookUp also says when to ask again, or 0 if only after a change.
func (fs *friends) toLookUp(inUse func() map[identity.Name]node.Endpoint) (addresses []string, again time.Duration) {
	for _, f := range fs.list {
		for _, w := range f.ways {
			switch {
			case !w.named:
			case !f.up || len(w.found) == 0:
				addresses, again = append(addresses, w.address), lookUpEvery
			case len(f.ways) > 1:
				again = cmp.Or(again, lookUpUnusedEvery)
				if !slices.ContainsFunc(w.found, func(a netip.AddrPort) bool { return udp.Endpoint(a) == inUse()[f.Certificate.Name] }) {
					addresses = append(addresses, w.address)
				}
			}
		}
	}
	return addresses, again
}

func (d *daemon) addressesInUse() map[identity.Name]node.Endpoint {
	all := map[identity.Name]node.Endpoint{}
	for _, l := range d.core.Status().Friends {
		all[l.Name] = l.Address
	}
	return all
}

// takeAddresses gives the friends at a host its addresses.
// A failed look-up leaves the last address in use: in a storm, name servers go before radios do.
func (d *daemon) takeAddresses(now time.Duration, q question, addresses []netip.AddrPort, failure error) {
	for _, f := range d.friends.list {
		i := slices.IndexFunc(f.ways, func(w way) bool { return w.address == q.address })
		if i < 0 {
			continue
		}
		w, all, err := &f.ways[i], addresses, failure
		if err == nil {
			if q.onlyIPv4 {
				all = slices.Concat(all, slices.DeleteFunc(slices.Clone(w.found), func(a netip.AddrPort) bool { return a.Addr().Is4() }))
			}
			w.found = all
			err = d.core.SetFriends(now, d.friends.forCore())
		}
		if q.onlyIPv4 {
			continue
		}
		if err != nil && w.failure == nil {
			d.log.Printf("no address for %s yet: %v", f.Certificate.Name, err)
		}
		w.failure = err
	}
}

// lookUpFailure says why one of a friend's host names was not found, if so.
func (f *friend) lookUpFailure() error {
	for _, w := range f.ways {
		if w.failure != nil {
			return fmt.Errorf("this machine cannot find %s: %w", w.address, w.failure)
		}
	}
	return nil
}

// resolve returns the usable addresses, IPv4 first. A zone becomes the number of its interface.
func (q question) resolve(ctx context.Context, usable func(netip.Addr) bool) (addresses []netip.AddrPort, _ error) {
	host, digits, err := net.SplitHostPort(q.address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return nil, err
	}
	found, err := q.ask(ctx, host)
	if err != nil {
		return nil, err
	}
	taken := map[bool]int{}
	for _, ip := range found {
		if ip, err = inet.NumberZone(ip.Unmap()); err != nil {
			return nil, err
		}
		if usable(ip) && taken[ip.Is4()] < mostAddresses {
			taken[ip.Is4()]++
			addresses = append(addresses, netip.AddrPortFrom(ip, uint16(port)))
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%s has no address of the kind (IPv4 or IPv6) that this node listens on", host)
	}
	sorts.By(addresses, netip.AddrPort.Compare)
	return slices.Compact(addresses), nil
}

func (q question) ask(ctx context.Context, host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	var resolver net.Resolver // a shared one would join this look-up to an earlier one
	if q.onlyIPv4 {
		return inet.LookUpIPv4(ctx, &resolver, host)
	}
	return inet.LookUp(ctx, &resolver, host)
}

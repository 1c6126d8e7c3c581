package link

import (
	"slices"
	"time"
)

const (
	// A NAT or firewall can keep a wrong entry for as long as packets refresh it. So after dialsBeforeOtherPort
	// have failed, every otherPortEvery-th dial goes from another port as well.
	dialsBeforeOtherPort = 12
	otherPortEvery       = 4
	// A connection is dear, so the first address has a start on any other that needs one.
	dialsBeforeStream = 2
)

// SetSpares sets the friend's further addresses. All are dialled together, and the first to answer is used until another wins a race.
func (l *Link) SetSpares(now time.Duration, spares []Endpoint) {
	if !slices.Equal(spares, l.spares) {
		l.spares = spares
		l.addressesChanged(now)
	}
	l.followRadio()
}

// followRadio moves a link from a radio that is not listed to one that is. Such an endpoint is this end's own setting,
// and to go on using an old one would keep the device at its old options.
func (l *Link) followRadio() {
	listed := append([]Endpoint{l.configured}, l.spares...)
	i := slices.IndexFunc(listed, isRadio)
	for _, used := range []*Endpoint{&l.address, &l.handshake.knocked} {
		if i >= 0 && isRadio(*used) && !slices.Contains(listed, *used) {
			if *used = listed[i]; l.session != nil {
				l.session.pingOwed = true
			}
			l.wake()
		}
	}
}

// Address is where the friend was last heard, or else where it is dialled.
func (l *Link) Address() Endpoint {
	if l.address != nil {
		return l.address
	}
	return l.configured
}

// addresses lists all at which the friend may be, each once.
func (l *Link) addresses() (all []Endpoint) {
	for _, a := range append([]Endpoint{l.handshake.knocked, l.address, l.configured}, l.spares...) {
		if a != nil && !slices.Contains(all, a) {
			all = append(all, a)
		}
	}
	return all
}

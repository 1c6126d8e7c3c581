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
	l.followRadio(now)
}

// followRadio takes a link off a radio that is no longer listed, to one that is, if any. Such an endpoint is this end's own
// setting, and to go on using an old one would keep the device on the air, or at its old options.
func (l *Link) followRadio(now time.Duration) {
	listed, before := append([]Endpoint{l.configured}, l.spares...), l.radio
	l.radio = nil
	if i := slices.IndexFunc(listed, isRadio); i >= 0 {
		l.radio = listed[i]
	} else if before == nil { // the friend may have dialled on another's radio
		return
	}
	unlisted := func(e Endpoint) bool { return isRadio(e) && !slices.Contains(listed, e) }
	if unlisted(l.handshake.knocked) {
		l.handshake.knocked = l.radio
	}
	if !unlisted(l.address) {
		return
	}
	if l.radio == nil {
		l.close(now)
	}
	if l.address = l.radio; l.session != nil {
		l.session.pingOwed = true
	}
	l.wake()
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

package daemon

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"harborline.example/voltmesh/internal/node"
)

const (
	// A full socket is replaced no more often than this, since that loses what it has not yet read.
	replaceGap = time.Second
	// A failed send explains a link that is down for this long, which outlasts the gap between its dials.
	failureMemory = 30 * time.Second
	// mostFailures bounds the addresses that are remembered. They come only from friends and the settings.
	mostFailures = 1024
)

var (
	errSocketFull  = errors.New("the socket's buffer is full, so some interface is not taking its packets")
	errOtherFamily = errors.New("the address is not of the kind (IPv4 or IPv6) that this node listens on")
)

// unsent is what is known of the packets that the system refused. It needs the daemon's mutex.
type unsent struct {
	count     uint64
	latest    map[netip.AddrPort]failure
	logAt     time.Duration
	logGap    time.Duration
	full      chan struct{} // the usual socket should be replaced
	replaceAt time.Duration
}

type failure struct {
	err error
	at  time.Duration
}

// send counts a packet that the system refuses, and drops it as a radio would. The link sends it again.
func (d *daemon) send(s *socket, to netip.AddrPort, packet []byte) {
	if s.retired || !to.IsValid() {
		return
	}
	err, u := s.send(to, packet), &d.unsent
	if err == nil {
		delete(u.latest, to)
		return
	}
	if u.latest == nil || len(u.latest) >= mostFailures {
		u.latest = map[netip.AddrPort]failure{}
	}
	u.count, u.latest[to] = u.count+1, failure{err, d.now}
	if d.now >= u.logAt {
		d.log.Printf("a packet for %s could not be sent (%d so far): %v", to, u.count, err)
		u.logGap = min(max(2*u.logGap, firstRepeat), lastRepeat)
		u.logAt = d.now + u.logGap
	}
	switch {
	case !errors.Is(err, errSocketFull):
	case s != d.socket:
		d.other.close()
	case d.now >= u.replaceAt:
		u.replaceAt = d.now + replaceGap
		select {
		case u.full <- struct{}{}:
		default:
		}
	}
}

// explain tells of the failed sends to friends whose links are down, and know of no other trouble.
func (u *unsent) explain(now time.Duration, friends []node.FriendStatus) {
	for i, f := range friends {
		if last, failed := u.latest[f.Address]; failed && now-last.at < failureMemory && !f.Up && f.Trouble == "" {
			friends[i].Trouble = fmt.Sprintf("this machine cannot send to %s: %v", f.Address, last.err)
		}
	}
}

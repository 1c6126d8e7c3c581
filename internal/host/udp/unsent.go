package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

const (
	// A full socket is replaced no more often than this, since that loses what it has not yet read.
	replaceGap = time.Second
	// A failed send explains a link that is down for this long, which outlasts the gap between its dials.
	failureMemory = 30 * time.Second
	// mostFailures bounds the addresses that are remembered. They come only from friends and the settings.
	mostFailures = 1024
	// Failures are logged at gaps that double between these.
	firstRepeat, lastRepeat = time.Minute, 24 * time.Hour
)

var (
	errSocketFull  = errors.New("the socket's buffer is full, so some interface is not taking its packets")
	errOtherFamily = errors.New("the address is not of the kind (IPv4 or IPv6) that this node listens on")
)

// unsent is what is known of the packets that the system refused.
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
func (b *Bind) send(now time.Duration, s *Socket, to netip.AddrPort, packet []byte) {
	if s.retired || !to.IsValid() {
		return
	}
	err, u := s.send(to, packet), &b.unsent
	if err == nil {
		delete(u.latest, to)
		return
	}
	if u.latest == nil || len(u.latest) >= mostFailures {
		u.latest = map[netip.AddrPort]failure{}
	}
	u.count, u.latest[to] = u.count+1, failure{err, now}
	if now >= u.logAt {
		b.log.Printf("a packet for %s could not be sent (%d so far): %v", to, u.count, err)
		u.logGap = min(max(2*u.logGap, firstRepeat), lastRepeat)
		u.logAt = now + u.logGap
	}
	switch {
	case !errors.Is(err, errSocketFull):
	case s != b.socket:
		b.other.close()
	case now >= u.replaceAt:
		u.replaceAt = now + replaceGap
		select {
		case u.full <- struct{}{}:
		default:
		}
	}
}

// Full says when the usual socket should be replaced. It needs no mutex.
func (b *Bind) Full() <-chan struct{} { return b.unsent.full }

// FailedSends counts the packets that the system has refused.
func (b *Bind) FailedSends() uint64 { return b.unsent.count }

// Failure says why the latest packet for an endpoint was refused, if it lately was.
func (b *Bind) Failure(now time.Duration, to link.Endpoint) error {
	if last, failed := b.unsent.latest[Address(to)]; failed && now-last.at < failureMemory {
		return fmt.Errorf("this machine cannot send to %s: %w", to, last.err)
	}
	return nil
}

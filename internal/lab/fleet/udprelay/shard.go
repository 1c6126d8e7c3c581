//go:build linux

package udprelay

import (
	"container/heap"
	"encoding/binary"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/lab/radio"
)

const (
	longestSleep  = 100 * time.Millisecond // so that a shard notices Close
	longestQueued = 10 * time.Second       // an older kernel timestamp means that the time of day stepped
)

// A shard is one goroutine with a share of the stand-ins, and with the packets that are on their way to those nodes.
// It waits in the kernel, because Go's timers round up to a millisecond. It allocates nothing for a packet.
// It is not locked to a thread: each time that Go preempted it, it would then wait for a second thread to be run.
type shard struct {
	relay      *Relay
	poll       int
	directions map[[2]int]*direction // by sender and receiver

	mu       sync.Mutex
	health   Health
	inFlight flights
	spare    []*flight

	// What recvmsg fills in.
	header unix.Msghdr
	vector unix.Iovec
	source unix.RawSockaddrInet4
	stamp  struct {
		unix.Cmsghdr
		unix.Timespec
	}
	packet [radio.MTU]byte // longer than any payload that fits, so that a truncated one is still oversize
}

// A flight is a packet that waits for its time to arrive.
type flight struct {
	arrival time.Duration
	way     *direction
	packet  []byte
}

// flights is a heap with the earliest arrival first.
type flights []*flight

func (f flights) Len() int           { return len(f) }
func (f flights) Less(i, j int) bool { return f[i].arrival < f[j].arrival }
func (f flights) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *flights) Push(x any)        { *f = append(*f, x.(*flight)) }
func (f *flights) Pop() any {
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}

func newShard(relay *Relay) (*shard, error) {
	poll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	s := &shard{relay: relay, poll: poll, directions: map[[2]int]*direction{}}
	s.vector.Base = &s.packet[0]
	s.vector.SetLen(len(s.packet))
	s.header = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&s.source)), Namelen: unix.SizeofSockaddrInet4,
		Iov: &s.vector, Iovlen: 1,
		Control: (*byte)(unsafe.Pointer(&s.stamp)),
	}
	return s, nil
}

func (s *shard) watch(socket, node int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket), Pad: int32(node)}
	return unix.EpollCtl(s.poll, unix.EPOLL_CTL_ADD, socket, &event)
}

func (s *shard) run() {
	events := make([]unix.EpollEvent, 32)
	poll := []unix.PollFd{{Fd: int32(s.poll), Events: unix.POLLIN}}
	for !s.relay.closing.Load() {
		// Both waits can fail only by being interrupted, and the next round makes up for that.
		ready, _ := unix.EpollWait(s.poll, events, 0)
		s.mu.Lock()
		for _, event := range events[:max(ready, 0)] {
			s.receive(int(event.Fd), int(event.Pad))
		}
		sleep := s.deliverDue()
		s.mu.Unlock()
		if ready <= 0 {
			timeout := unix.NsecToTimespec(int64(sleep))
			_, _ = unix.Ppoll(poll, &timeout, nil)
		}
	}
}

// receive takes one packet from a stand-in. The link is offered it at the time when the kernel queued it,
// so a wait in the socket is part of the link's delay and not on top of it.
func (s *shard) receive(socket, to int) {
	s.header.SetControllen(int(unsafe.Sizeof(s.stamp)))
	size, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(socket), uintptr(unsafe.Pointer(&s.header)), 0)
	if errno != 0 {
		return
	}
	way := s.directions[[2]int{int(binary.BigEndian.Uint32(s.source.Addr[:]) - firstNode), to}]
	if way == nil {
		s.health.Strays++
		return
	}
	now := time.Now()
	sent := now.Sub(s.relay.began)
	if queued := now.Sub(time.Unix(s.stamp.Unix())); queued > 0 && queued < longestQueued {
		sent -= queued
	}
	way.offered = max(way.offered, sent)
	arrivals, copies := way.channel.Send(way.offered, s.packet[:size])
	for _, arrival := range arrivals[:copies] {
		f := s.newFlight()
		f.arrival, f.way, f.packet = arrival, way, append(f.packet[:0], s.packet[:size]...)
		heap.Push(&s.inFlight, f)
	}
}

func (s *shard) newFlight() *flight {
	if len(s.spare) == 0 {
		return new(flight)
	}
	f := s.spare[len(s.spare)-1]
	s.spare = s.spare[:len(s.spare)-1]
	return f
}

// deliverDue passes on every packet whose time has come, and returns how long it is until the next.
func (s *shard) deliverDue() time.Duration {
	for len(s.inFlight) > 0 {
		late := time.Since(s.relay.began) - s.inFlight[0].arrival
		if late < 0 {
			return min(-late, longestSleep)
		}
		f := heap.Pop(&s.inFlight).(*flight)
		s.spare = append(s.spare, f)
		if f.way.channel.Cut {
			continue
		}
		var err error
		if s.relay.isHere(f.way.to) {
			err = s.relay.handOver(f.way.from, f.way.to, f.packet)
		} else {
			err = s.relay.trunk.send(f.way.from, f.way.to, f.packet)
		}
		s.health.passed(late, err)
	}
	return longestSleep
}

package udp

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// From this many bytes in a second, which no small router reads, a socket takes convoys whole. It stops at a quarter of that.
	floodBytes = 16 << 20
	// The kernel then joins packets to at most this length.
	longestJoined = 64 << 10
)

// A landing is the buffers of a socket's reads. Under a flood they are wide enough for UDP_GRO of udp(7), with which a convoy
// comes up the kernel's stack as one. Those lie outside the heap, so only the pages that are written take memory.
type landing struct {
	vectors *[maxBurst]unix.Iovec
	wide    []byte // nil until the first flood
	joins   bool   // the option is on

	bytes int // read since then
	since time.Time
}

func newLanding(vectors *[maxBurst]unix.Iovec) *landing {
	l := &landing{vectors: vectors, since: time.Now()}
	l.use(make([]byte, maxBurst*maxDatagram))
	return l
}

func (l *landing) use(buffers []byte) {
	size := len(buffers) / maxBurst
	for i := range l.vectors {
		l.vectors[i].Base = &buffers[i*size]
		l.vectors[i].SetLen(size)
	}
}

// review comes between reads.
func (l *landing) review(now time.Time, fd uintptr) {
	if l.bytes >= floodBytes && !l.joins {
		l.widen(fd)
	}
	if span := now.Sub(l.since); span >= time.Second {
		if l.joins && l.bytes/int(span/time.Second) < floodBytes/4 {
			l.narrow(fd)
		}
		l.bytes, l.since = 0, now
	}
}

// widen leaves a system that refuses as it was, which is only slower.
func (l *landing) widen(fd uintptr) {
	if l.wide == nil {
		l.wide, _ = unix.Mmap(-1, 0, maxBurst*longestJoined, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		unix.Madvise(l.wide, unix.MADV_NOHUGEPAGE)
	}
	if l.joins = l.wide != nil && unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1) == nil; l.joins {
		l.use(l.wide)
	} else {
		l.bytes = 0
	}
}

// narrow gives the memory back. The buffers stay wide, since a convoy may still be queued.
func (l *landing) narrow(fd uintptr) {
	if l.joins {
		unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 0)
		unix.Madvise(l.wide, unix.MADV_DONTNEED)
		l.joins = false
	}
}

func (l *landing) unmap() {
	if l.wide != nil {
		unix.Munmap(l.wide)
		l.wide = nil
	}
}

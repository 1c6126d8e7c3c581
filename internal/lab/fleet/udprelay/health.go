//go:build linux

package udprelay

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// LateAfter is how long after its time a packet counts as late.
const LateAfter = time.Millisecond

// Health says how far the relay itself has departed from the links that it models.
type Health struct {
	Packets       uint64        // passed on
	Late          uint64        // of those, later than LateAfter
	Lateness      time.Duration // of all of those together
	WorstLateness time.Duration
	Overflows     uint64 // dropped because a socket of the relay was full, or would not send
	Strays        uint64 // from no friend of the node that they were sent to, or from another run
}

func (h *Health) passed(late time.Duration, err error) {
	if err != nil {
		h.Overflows++
		return
	}
	h.Packets++
	h.Lateness += late
	h.WorstLateness = max(h.WorstLateness, late)
	if late > LateAfter {
		h.Late++
	}
}

// TakeHealth returns the relay's health since the last call, or since the start.
func (r *Relay) TakeHealth() (h Health) {
	for _, s := range r.shards {
		s.mu.Lock()
		part := s.health
		s.health = Health{}
		s.mu.Unlock()
		h.Packets += part.Packets
		h.Late += part.Late
		h.Lateness += part.Lateness
		h.WorstLateness = max(h.WorstLateness, part.WorstLateness)
		h.Overflows += part.Overflows
		h.Strays += part.Strays
	}
	var drops uint64
	for _, socket := range r.standIns {
		drops += kernelDrops(uintptr(socket))
	}
	if r.trunk != nil {
		drops += kernelDrops(uintptr(r.trunk.socket))
	}
	h.Overflows += drops - r.dropsTaken.Swap(drops)
	return h
}

// kernelDrops counts the packets that have found a socket's buffer full.
func kernelDrops(socket uintptr) uint64 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	// This fails only for a closed socket, and then leaves zero.
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, socket, unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return uint64(info[unix.SK_MEMINFO_DROPS])
}

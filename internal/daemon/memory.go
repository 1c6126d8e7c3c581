package daemon

import (
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// baseMemory is what a node takes that remembers all the mail that it can, and has none waiting.
	baseMemory = 20 << 20
	// leastForMail keeps a node useful whatever its limit.
	leastForMail = 4 << 20
)

// givenLimit is GOMEMLIMIT. A [collector] may set a lower one for a while.
var givenLimit = debug.SetMemoryLimit(-1)

// memoryLimit is GOMEMLIMIT, or else the limit of the process's control group, or else half of the machine's memory.
func memoryLimit() int64 {
	if givenLimit != math.MaxInt64 {
		return givenLimit
	}
	limit, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.ApplyRatio(memlimit.FromSystem, 0.5))()
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(limit, math.MaxInt64))
}

// memoryForMail is the live heap that waiting mail may take under a limit.
func memoryForMail(limit int64) int64 {
	return max((limit-baseMemory)/(100+quietPercent)*100, leastForMail)
}

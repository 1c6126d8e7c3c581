package prefetch

// lines asks for the cache lines of a range. It never faults, whatever the address.
func lines(from, size uintptr)

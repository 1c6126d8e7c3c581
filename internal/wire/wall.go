package wire

import "time"

// Plausible reports whether a time of day can be believed: it is between 2020 and 2080.
func Plausible(wall time.Time) bool {
	return wall.Unix() >= 1_577_836_800 && wall.Unix() < 3_471_292_800
}

// Drift is how far a monotonic clock can differ from another that has counted d. They run within 2% of each other, and
// readings lose up to 1 ms.
func Drift(d time.Duration) time.Duration { return d.Abs()/50 + time.Millisecond }

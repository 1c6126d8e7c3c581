package wire

import "time"

// Plausible reports whether a time of day can be believed: it is between 2020 and 2080.
func Plausible(wall time.Time) bool {
	return wall.Unix() >= 1_577_836_800 && wall.Unix() < 3_471_292_800
}

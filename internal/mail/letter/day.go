package letter

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A Day is a time of day in milliseconds, which wraps round. It is 0 if that is not known.
type Day uint32

// DayOf gives 0 for a time that is not plausible.
func DayOf(wall time.Time) Day {
	if !wire.Plausible(wall) {
		return 0
	}
	return max(1, Day(wall.UnixMilli()))
}

// Sub is for times within 24 days of each other.
func (d Day) Sub(earlier Day) time.Duration {
	return time.Duration(int32(d-earlier)) * time.Millisecond
}

// Within moves a guess that rests on two nodes' times of day into the bounds that monotonic clocks give. It fits unless it was
// over a second outside them.
func Within(least, most, guess time.Duration) (near time.Duration, fits bool) {
	near = min(max(guess, least), most)
	return near, (near - guess).Abs() <= time.Second
}

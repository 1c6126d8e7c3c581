package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Cost is some frames, and their bytes with all that the link or the radio adds.
type Cost struct {
	Frames int64 `json:"frames"`
	Bytes  int64 `json:"bytes"`
}

func (c Cost) plus(other Cost, times int64) Cost {
	return Cost{c.Frames + times*other.Frames, c.Bytes + times*other.Bytes}
}

// Air is what was sent on a medium or a thin link, whether or not it arrived.
type Air struct {
	Control     Cost          `json:"control"` // that no message caused
	Mail        Cost          `json:"mail"`    // all else
	Collided    int64         `json:"collided_frames"`
	Dropped     int64         `json:"dropped_frames"` // for which a queue had no room, and which were never sent
	Busy        time.Duration `json:"busy_ns"`        // with key-ups; a full-duplex link's two directions add up
	ControlBusy time.Duration `json:"control_busy_ns"`
	// Causes divides the same frames more finely. Packets that share a frame share its bytes, and the largest gets the frame.
	// Only the simulator can see into frames.
	Causes map[string]Cost `json:"causes,omitempty"`
}

// All is control and mail together.
func (a Air) All() Cost { return a.Control.plus(a.Mail, 1) }

// Plus adds two counts.
func (a Air) Plus(other Air) Air { return a.plus(other, 1) }

// Minus takes away an earlier count of the same channel.
func (a Air) Minus(earlier Air) Air { return a.plus(earlier, -1) }

func (a Air) plus(b Air, times int64) Air {
	sum := Air{
		Control: a.Control.plus(b.Control, times), Mail: a.Mail.plus(b.Mail, times),
		Collided: a.Collided + times*b.Collided, Dropped: a.Dropped + times*b.Dropped,
		Busy: a.Busy + time.Duration(times)*b.Busy, ControlBusy: a.ControlBusy + time.Duration(times)*b.ControlBusy,
		Causes: maps.Clone(a.Causes),
	}
	for cause, cost := range b.Causes {
		sum.Charge(cause, Cost{}.plus(cost, times))
	}
	return sum
}

// Charge adds to one of the Causes.
func (a *Air) Charge(cause string, cost Cost) {
	if a.Causes == nil {
		a.Causes = map[string]Cost{}
	}
	if a.Causes[cause] = a.Causes[cause].plus(cost, 1); a.Causes[cause] == (Cost{}) {
		delete(a.Causes, cause)
	}
}

// Table lists the causes, the largest first, with their bytes and frames for each of so many units.
func (a Air) Table(units float64, unit string) string {
	var b strings.Builder
	row := func(name string, c Cost) {
		fmt.Fprintf(&b, "    %-44s %9.1f %8.2f\n", name, float64(c.Bytes)/units, float64(c.Frames)/units)
	}
	fmt.Fprintf(&b, "    %-44s %9s %8s\n", "for each "+unit, "bytes", "frames")
	row("all", a.All())
	row("all mail", a.Mail)
	row("all control", a.Control)
	for _, cause := range slices.SortedFunc(maps.Keys(a.Causes), func(x, y string) int {
		return cmp.Or(cmp.Compare(a.Causes[y].Bytes, a.Causes[x].Bytes), cmp.Compare(x, y))
	}) {
		row("  "+cause, a.Causes[cause])
	}
	return b.String()
}

// A Period is what channels carried in some time.
type Period struct {
	Room       time.Duration `json:"room_ns"` // the time for which they could have been busy
	Use        *float64      `json:"use"`     // the share of it for which they were
	ControlUse *float64      `json:"control_use"`
	Air
}

// NewPeriod works out the shares.
func NewPeriod(air Air, room time.Duration) Period {
	p := Period{Room: room, Air: air}
	if room > 0 {
		p.Use, p.ControlUse = new(air.Busy.Seconds()/room.Seconds()), new(air.ControlBusy.Seconds()/room.Seconds())
	}
	return p
}

// Periods are the times before a channel's fault, for a minute after it, and from then until the scenario's last row.
type Periods struct {
	Before      Period `json:"before"`
	FirstMinute Period `json:"first_minute"`
	Later       Period `json:"later"`
}

// A Channel is one medium, or one thin link.
type Channel struct {
	Name     string  `json:"name"`
	Modem    string  `json:"modem,omitempty"` // of a medium
	KbitPerS float64 `json:"kbit_s"`
	FaultS   float64 `json:"fault_s"` // the first cut between its two towns, or else the first fault, or else 0
	Periods
}

// Thin is the figures of a scenario that has media, or links under 64 kbit/s.
type Thin struct {
	// Crossing is the mail whose ends were joined, but not for all of its first 2 s without a link or medium under 64 kbit/s.
	Crossing            Group `json:"crossing"`
	CrossingFirstMinute Group `json:"crossing_first_minute"` // of that: within a minute of its last faster path
	CrossingLater       Group `json:"crossing_later"`
	Clear               Group `json:"clear"` // the mail that had a faster path
	// SinceUp is the short mail that arrived by such a way, also after outages. Its delays count from when that way last came up.
	SinceUp Group `json:"since_up"`
	// BytesPerCrossing is the mail's bytes in All.Later, for each channel and each message that had to cross it then.
	BytesPerCrossing *float64 `json:"bytes_per_crossing"`
	Crossings        int      `json:"crossings"` // that are counted so

	All      Periods   `json:"all"`
	Channels []Channel `json:"channels"` // without their causes
}

// ThinSummary is the lines of Summary on media and thin links.
func (r *Report) ThinSummary() string {
	t := r.Thin
	if t == nil {
		return ""
	}
	use := func(p Period) string {
		return figure("%.0f%% busy", p.Use, 100) + figure(" (%.1f%% control)", p.ControlUse, 100)
	}
	later := t.All.Later
	return summaryLine("Crossing", t.Crossing.delays(), labelled("first minute", t.CrossingFirstMinute.p99()), labelled("later", t.CrossingLater.p99()),
		labelled("since its way was up", t.SinceUp.p99())) +
		summaryLine("Clear", t.Clear.delays()) +
		summaryLine("Airtime", labelled("first minute", use(t.All.FirstMinute)), labelled("later", use(later)),
			figure("%.0f bytes of mail a crossing", t.BytesPerCrossing, 1), some(int(later.Collided), "frames collided"), some(int(later.Dropped), "dropped"))
}

package letter

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A Postmark ends the trailer of a letter for a person. It helps to tell who had her name when the letter was written.
// It also says that the sender asks for [Room] before such letters leave. v0.5 writes none, and skips it.
type Postmark struct {
	Date   time.Duration // the sender's time of day as it accepted the letter, or 0
	Timing Timing        // of the letter's age
}

// A Timing says what vouches for a span of time.
type Timing byte

// The timings, from the best.
const (
	Counted   Timing = iota // one boot's monotonic clock
	Witnessed               // that, and friends' clocks across restarts
	Untimed
)

// Postmarked adds one to a trailer that has none.
func (t Trailer) Postmarked(date time.Duration) Trailer {
	return Trailer(wire.AppendBytes(append([]byte(t), kindPostmark), append(wire.AppendMillis(nil, date), byte(Counted))))
}

// Timed makes the timing of a trailer from Postmarked no better than that. Its length stays.
func (t Trailer) Timed(timing Timing) Trailer {
	if last := len(t) - 1; Timing(t[last]) < timing {
		return t[:last] + Trailer([]byte{byte(timing)})
	}
	return t
}

// Unmarked returns what comes before the postmark, which is the same for a repeat of the offer.
func (t Trailer) Unmarked() Trailer {
	for r := wire.NewReader([]byte(t)); t.Personal() && r.Len() > 0; r.Bytes(r.Len()) {
		if r.Byte() == kindPostmark {
			return t[:len(t)-r.Len()-1]
		}
	}
	return t
}

// Postmark is like a lookup in a map.
func (t Trailer) Postmark() (Postmark, bool) {
	field := t[len(t.Unmarked()):]
	if len(field) < 2 {
		return Postmark{}, false
	}
	r := wire.NewReader([]byte(field[2:]))
	if p := (Postmark{wire.Millis(r), min(Timing(r.Byte()), Untimed)}); r.Err() == nil {
		return p, true
	}
	return Postmark{Timing: Untimed}, true
}

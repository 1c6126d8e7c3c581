// Package handover tells whether a letter was written before or after a person's name passed to its present holder.
//
// The two nodes may have been cut off from each other at both moments, so only clocks can tell. Monotonic ones are believed.
// A time of day is believed only if the other node's agrees. Otherwise there is no answer, and the letter is refused.
package handover

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// Doubt is the most that an untimed letter is taken to be older than it says. Without such an end, a sender with a wrong
// date or none could never again reach the name by courier.
const Doubt = mail.MaxDeadline

// A Tenure is how long the present holder has had a name.
type Tenure struct {
	Held    time.Duration // by the log's clock
	AtLeast time.Duration // see [Runs.Since]
	// Postmark has the date of the handover, and the timing of Held.
	letter.Postmark
}

// Inherited completes a tenure that began under v0.5, which noted only its age. That age at the upgrade is believed
// if a letter is of that release too, or if doubt had ended by then.
func (t Tenure) Inherited(atUpgrade, today time.Duration, p letter.Postmark) Tenure {
	if today > t.Held { // a clock that is wrong since a restart has moved both alike
		t.Date = today - t.Held
	}
	if p == (letter.Postmark{}) || atUpgrade > Doubt {
		if t.AtLeast += atUpgrade; t.AtLeast >= t.Held {
			t.Timing = letter.Counted
		}
	}
	return t
}

// Covers reports whether a letter of that age was written within a tenure. One of v0.5 has the zero postmark.
func (t Tenure) Covers(age time.Duration, p letter.Postmark) (covers, sure bool) {
	byAge, byDate, dated := t.Held-age, p.Date-t.Date, p.Date != 0 && t.Date != 0
	switch timing := max(p.Timing, t.Timing); {
	case timing != letter.Untimed && byAge.Abs() >= mostError(timing, max(t.Held, age)):
		return byAge >= 0, true
	case p.Timing == letter.Untimed && dated && -Doubt < byDate && byDate < 0: // that is more than a doubt
	case age+mostError(p.Timing, age) <= t.AtLeast:
		return true, true
	}
	return byAge >= 0, dated && (byAge-byDate).Abs() < min(byAge.Abs(), byDate.Abs())
}

func mostError(timing letter.Timing, span time.Duration) time.Duration {
	return [...]time.Duration{letter.Witnessed: 4*time.Second + span/16, letter.Untimed: Doubt}[timing]
}

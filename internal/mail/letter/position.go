package letter

import "harborline.example/voltmesh/internal/mail/mark"

// A Position is the mark of the record that took a sender's last letter, in its destination's log. The sender stores it, and
// shows it in a [Claim].
//
// A sender that has had one of the same term and boot gets only the place. Such a position has no boot.
type Position mark.Mark

// These reports end an answer, and earlier releases skip them. The position stands where a report has its letter's number.
const (
	position Verdict = 0x17
	place    Verdict = 0x18 // as a distance from the number before, which is the shortest form of a mark
)

// MaxPosition is the most that [Answer.AppendTail] adds.
const MaxPosition = mark.MaxSize + 1

// Short returns the position without its term and boot.
func (p Position) Short() Position { return Position{Place: p.Place} }

// IsShort reports whether it has only a place.
func (p Position) IsShort() bool { return p.Boot == 0 && p.Place != 0 }

// After returns the mark of a position that follows an earlier one. That is none if it cannot be told.
func (p Position) After(earlier mark.Mark) mark.Mark {
	switch {
	case !p.IsShort():
		return mark.Mark(p)
	case earlier.None():
		return earlier
	}
	earlier.Place = p.Place
	return earlier
}

// AppendTail ends an answer with its position, after the report on the number near. With no report, that is Last.
func (a *Answer) AppendTail(b []byte, near mark.Mark) []byte {
	report := Report{Number: mark.Mark(a.Position), Verdict: position}
	if report.Number.None() || a.Last.None() {
		return b
	}
	if a.Position.IsShort() {
		report.Number, report.Verdict = near, place
		report.Number.Place = (near.Place + a.Position.Place) % mark.MaxPlace
	}
	return AppendReport(b, report, near)
}

// readPosition takes any report.
func (a *Answer) readPosition(report *Report, near mark.Mark) {
	switch {
	case a.Last.None():
	case report.Verdict == position && report.Number.Boot != 0:
		a.Position = Position(report.Number)
	case report.Verdict == place:
		a.Position = Position{Place: (report.Number.Place - near.Place) % mark.MaxPlace}
	}
}

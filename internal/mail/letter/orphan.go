package letter

import (
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// An Orphan says that a letter may have left with a receipt that its sender has since lost. The zero value says nothing.
type Orphan struct {
	Since mark.Mark     // the lowest number that it can have had
	Age   time.Duration // the most that it can have, or 0 if no clock has timed that
}

// Wait adds a time that has passed since the request left.
func (o *Orphan) Wait(d time.Duration) {
	if o.Age != 0 {
		o.Age += d
	}
}

func (o Orphan) field(number mark.Mark) field {
	if o.Since.None() {
		return field{}
	}
	return field{fieldOrphan, wire.AppendMillis(o.Since.Append(nil, number), o.Age)}
}

func readOrphan(r *wire.Reader, number mark.Mark) Orphan {
	o := Orphan{mark.Read(r, number), wire.Millis(r)}
	if o.Since.None() {
		r.Fail()
	}
	return o
}

package inbox

import (
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A bar is a promise to take no letter with one id, up to a number. A sender asks for one when it may have lost such a
// letter with a disk. It is written and reported as a refusal is, but it is no verdict on any letter. So a later one
// with that id is still taken.

// covers reports whether a verdict with a letter's id holds for that number.
func (v *verdict) covers(number mark.Mark) bool { return !v.bar || !v.number.Less(number) }

// barOn returns the oldest bar that covers a letter, or nil.
func (in *Inbox) barOn(s *source, number mark.Mark, tag letter.Tag) (bar *verdict) {
	for v := range in.withTag(s, tag) {
		if v.bar && v.covers(number) {
			bar = v
		}
	}
	return bar
}

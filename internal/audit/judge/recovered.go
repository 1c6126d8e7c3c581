package judge

import "harborline.example/voltmesh/internal/audit/record"

// explainsMark reports whether, by a time, a letter's destination can have opened without it after it had taken it:
// it has worked on an old image, or caught up without some friend's copy, or lost mail to itself that had no copy.
func (j *judge) explainsMark(f *fate, by record.Time) bool {
	l, lost := j.lost(f.To, f.taken, by)
	_, forgot := j.forgot(f.To, f.taken, by)
	return j.onImage(f.To, f.taken, by) || lost && l.to <= by && (forgot || f.From == f.To && j.senderErased(f) <= by)
}

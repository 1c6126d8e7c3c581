package annex

import "harborline.example/voltmesh/internal/mail"

// Mentions reports, before Open, whether the log has a note of that class.
func (a *Annex) Mentions(class mail.NoteKey) bool {
	for key := range a.notes {
		if key.Class() == class {
			return true
		}
	}
	return false
}

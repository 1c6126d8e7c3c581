package inbox

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/letter"
)

// repeatsOld reports whether a half-open node has a record in hand of taking that id before its loss. A sender on version 0.7
// sends such a repeat if it has forgotten the key. An entry past a position that was claimed does not count, as it may be abandoned.
func (in *Inbox) repeatsOld(s *source, tag letter.Tag) bool {
	t := &in.inHand.taken
	if !tag.Keyed() || t.Len() == 0 {
		return false
	}
	d, claimed := t.digest(s.name, tag), in.admissions.admitted[s.name].abandoned
	for i := t.Find(0, d.hash()); i >= 0; i = t.FindBefore(0, d.hash(), i) {
		past := func(a abandonment) bool { return in.log.Key(a.position).Less(in.log.Key(t.Key(i))) }
		if t.Row(i).digest == d && !past(claimed) && !slices.ContainsFunc(in.abandoned.bySender[s.name], past) {
			return true
		}
	}
	return false
}

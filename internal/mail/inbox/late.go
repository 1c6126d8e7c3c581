package inbox

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog"
)

// dropRejudged drops the entries whose letters got another verdict in a later term that lacked them or ignored them. Either
// the entry has turned up late, or that verdict has, perhaps with no record of what its term ignored.
func (in *Inbox) dropRejudged(all []*verdict, dropped map[*verdict]bool) {
	for _, v := range all {
		if keptIn, _ := in.log.Past.Late(maillog.MarkOf(v.Key)); keptIn == 0 {
			continue
		}
		between := func(o *verdict) bool { return v.Key.Term < o.Key.Term && in.log.Past.Lacked(o.Key.Term, v.Key) }
		dropped[v] = dropped[v] || v.unread && in.judgedAgain(v, between)
		for _, earlier := range in.replacedBy(v) {
			dropped[earlier] = dropped[earlier] || earlier.unread && earlier.Key.Term < v.Key.Term
		}
	}
}

// replacedBy lists the verdicts on the same letter. A refusal counts only by its number, as the first try of a repeat may
// have been called delivered.
func (in *Inbox) replacedBy(v *verdict) (same []*verdict) {
	s := v.from
	for i := s.search(v.number.Mark); i < len(s.verdicts) && s.verdicts[i].number.Mark == v.number.Mark; i++ {
		same = append(same, s.verdicts[i])
	}
	for twin := range in.withTag(s, v.tag) {
		if !v.refused && twin.Key.Less(v.Key) {
			same = append(same, twin)
		}
	}
	return same
}

// judgedAgain reports whether some such verdict settles the same letter. In one era, one that took a later letter shows
// that the sender had this one taken again, or stopped.
func (in *Inbox) judgedAgain(v *verdict, such func(*verdict) bool) bool {
	s := v.from
	for twin := range in.withTag(s, v.tag) {
		if such(twin) && twin.covers(v.number.Mark) {
			return true
		}
	}
	return slices.ContainsFunc(s.verdicts[s.search(v.number.Mark):], func(o *verdict) bool {
		return such(o) && (o.number.Mark == v.number.Mark || s.name != in.Name && !o.refused && in.log.Era() <= v.Key.Term)
	})
}

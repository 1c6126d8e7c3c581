package inbox

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog"
)

// dropRejudged drops the entries that turned up late, if the node has given another verdict on their letters meanwhile.
func (in *Inbox) dropRejudged(all []*verdict, dropped map[*verdict]bool) {
	for _, v := range all {
		if keptIn, _ := in.log.Late(maillog.MarkOf(v.Key)); keptIn != 0 && v.unread {
			between := func(o *verdict) bool { return v.Key.Term < o.Key.Term && in.log.Lacked(o.Key.Term, v.Key) }
			dropped[v] = dropped[v] || in.judgedAgain(v, between)
		}
	}
}

// judgedAgain reports whether some such verdict settles the same letter. In one era, one that took a later letter shows
// that the sender had this one taken again, or stopped.
func (in *Inbox) judgedAgain(v *verdict, such func(*verdict) bool) bool {
	s := v.from
	for twin := in.byTag[tagFrom{s, v.tag}]; twin != nil; twin = twin.twin {
		if such(twin) {
			return true
		}
	}
	return slices.ContainsFunc(s.verdicts[s.search(v.number.Mark):], func(o *verdict) bool {
		return such(o) && (o.number.Mark == v.number.Mark || s.name != in.Name && !o.refused && in.log.Era() <= v.Key.Term)
	})
}

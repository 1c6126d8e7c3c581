package inbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// passedOver finds the entries that turned up late, after the node had listed others. Cursors have gone past those
// unread, so they are to be listed again, unless the node has since given its own verdict on their letters.
func (in *Inbox) passedOver(all []*verdict, dropped map[*verdict]bool) (again map[*verdict]bool) {
	again = map[*verdict]bool{}
	var bySeries [2][]*verdict
	for _, v := range all {
		series := others
		if v.from.name == in.Name {
			series = own
		}
		bySeries[series] = append(bySeries[series], v)
	}
	for series, list := range bySeries {
		for _, v := range feed.PassedOver(in.log, list) {
			keptIn, _ := in.log.Late(maillog.MarkOf(v.Key))
			between := func(o *verdict) bool { return v.Key.Term < o.Key.Term && o.Key.Term < keptIn }
			switch {
			case !v.unread || in.gone[v.Key] || dropped[v]:
			case in.judgedAgain(v, between):
				dropped[v] = true
			case !in.ackedInSight(series, v):
				again[v] = true
			}
		}
	}
	return again
}

// ackedInSight reports whether an entry that turned up late was acknowledged while the log had it.
func (in *Inbox) ackedInSight(series int, v *verdict) bool {
	for term, acked := range in.ackedIn {
		if (term == v.Key.Term || in.log.WentMissingAfter(v.Key, term)) && acked[series].Passed(&v.Item) {
			return true
		}
	}
	return in.lateAcked[series].Passed(&v.Item)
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

func (in *Inbox) listAgain(now time.Duration, v *verdict) {
	c, err := parseRecord(in.log.Read(v.home, maillog.MarkOf(v.Key)))
	if err != nil || c.entry == nil { // the store has broken, and the node is about to start again
		return
	}
	c.alias, c.entry.age = v.Key, c.entry.age+max(0, in.log.Clock(now)-c.entry.takenAt)
	if again := in.write(now, v.from, &c); v.from.name != in.Name {
		in.unkept = append(in.unkept, again)
	}
	in.log.Join()
	in.log.Append(now, v.Key.Append([]byte{kindGone}, none))
}

package migrate

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/migrate/format1"
)

const comparing = "it is comparing its mail of format 1 with a friend's copy"

// A look is the reading of one friend's copy, where its marks do not tell enough.
type look struct {
	maillog.Peek
	sample *format1.Sample
	done   bool
	fresh  bool // it has read more since it was last weighed
}

// look goes on with one. It reports whether that is worth waiting for.
func (c *Converter) look(now time.Duration, holder identity.Name) (_ *look, waits bool) {
	l := c.looks[holder]
	if l == nil {
		l = &look{sample: format1.NewSample(c.Self.Keys)}
		l.Take = func(parcel []byte) { l.sample.AddParcel(parcel); l.fresh = true }
		put(&c.looks, holder, l)
	}
	var stalled bool
	l.done, stalled = c.Log.Friends.Peek(now, holder, &l.Peek)
	return l, !l.done && !stalled
}

// checkFriends comes before the log can refill any. It reads each copy that no conversion has come past, and has the log
// catch up if that adds anything. A log that has not yet served anybody waits for that.
func (c *Converter) checkFriends(now time.Duration) {
	busy := false
	for holder, parcels := range c.Log.Friends.Offered() {
		if c.past == nil {
			c.survey()
		}
		if c.past.has(holder, parcels) {
			continue
		}
		l, waits := c.look(now, holder)
		if busy = busy || waits; !l.done {
			continue
		}
		delete(c.looks, holder)
		s := newSurvey(c.newPast())
		if s.findLetters(); !c.isStale(l.sample, c.inventories(s)) {
			c.Log.Guard.FetchParcels(now, string(holder)+" holds mail of format 1 that this node may lack")
			return
		}
		for _, run := range l.Read {
			c.stale.Add(run)
		}
	}
	if c.served = c.served || !busy; c.served {
		c.Log.Guard.Hold("")
	} else {
		c.Log.Guard.Hold(comparing)
	}
}

// has reports whether the log has all that those parcels have. A loss may have taken any conversion before it.
func (p *Past) has(holder identity.Name, parcels mark.Run) bool {
	return p.stale.Covers(parcels) ||
		slices.ContainsFunc(p.conversions, func(c conversion) bool { return c.done.Term >= p.log.Era() && c.covers(holder, parcels) })
}

// lacksNothing reports whether that is so of all that the friends who have answered hold.
func (p *Past) lacksNothing() bool {
	for holder, parcels := range p.log.Friends.Offered() {
		if !p.has(holder, parcels) {
			return false
		}
	}
	return true
}

package alerts

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// A unit is forgotten as a whole. It is a plain alert or the parts of a roll call, oldest first.
type unit []*alert

// units returns them oldest first, and the index of the latest roll call.
func (s *Sender) units() (units []unit, latestCall int) {
	questions, calls := s.Questions(), map[string]int{}
	latestCall = -1
	for _, a := range s.list {
		if len(a.Ask) == 0 {
			units = append(units, unit{a})
			continue
		}
		call := questions.RollCall(&a.Alert)
		if _, begun := calls[call]; !begun {
			calls[call], units = len(units), append(units, nil)
		}
		if units[calls[call]] = append(units[calls[call]], a); questions.First(&a.Alert).ID == a.ID && questions.Corrects(&a.Alert) == "" {
			latestCall = calls[call]
		}
	}
	return units, latestCall
}

// finished returns the units that nothing needs, with the latest roll call last. It also returns that.
func (s *Sender) finished(now time.Duration) (finished []unit, latest unit) {
	open := func(a *alert) bool { return s.awaitsAnswers(now, a) && a.cancelled.None() }
	needed := func(a *alert) bool { return open(a) || s.underWay(a) || s.placesLetters(a) || s.holdsPlace(a) }
	units, latestCall := s.units()
	if latestCall >= 0 {
		latest = units[latestCall]
		units = append(slices.Delete(units, latestCall, latestCall+1), latest)
	}
	return slices.DeleteFunc(units, func(u unit) bool { return slices.ContainsFunc(u, needed) }), latest
}

func (s *Sender) awaitsAnswers(now time.Duration, a *alert) bool {
	return len(a.Ask) > 0 && s.log.Clock(now) < a.due
}

// spareAlerts returns those that are to be forgotten for a new one.
func (s *Sender) spareAlerts(now time.Duration, request *mail.Alert) (spare []*alert, _ error) {
	count, names, cost := len(s.list)+1, len(request.Names), int64(0)
	memory := footprint(alertCost(request), len(request.Names))
	for _, d := range s.drafts {
		memory += d.footprint()
	}
	for _, a := range s.list {
		memory, names = memory+footprint(a.cost, a.size), names+a.size
	}
	finished, latest := s.finished(now)
	for _, a := range slices.Concat(finished...) {
		cost += int64(a.cost)
	}
	wanted := func(a *alert) bool {
		return now < a.followedUntil || s.awaitsAnswers(now, a) || a.unsent > 0 && s.heirs(a) != nil
	}
	// Nobody may have had time to read the newest.
	watched := func(a *alert) bool { return now < a.followedUntil && (a.wasRead || a == s.list[len(s.list)-1]) }
	isOld := func(a *alert) bool { return slices.Index(s.list, a) <= len(s.list)-newestAlerts }
	earlierCall := func(a *alert) bool {
		return len(a.Ask) > 0 && !slices.Contains(latest, a) && !slices.Contains(spare, a)
	}
	for _, u := range finished {
		if slices.Equal(u, latest) && slices.ContainsFunc(s.list, earlierCall) { // that would pass for it
			break
		}
		old := isOld(u[len(u)-1]) || count > maxAlerts && isOld(u[0])
		large := cost > s.log.DiskSize()/finishedShare || memory > s.memory
		if old && (!slices.ContainsFunc(u, wanted) || count > maxAlerts) || names > maxAlertNames || large && !slices.ContainsFunc(u, watched) {
			for _, a := range u {
				memory -= footprint(a.cost, a.size)
				spare, count, names, cost = append(spare, a), count-1, names-a.size, cost-int64(a.cost)
			}
		}
	}
	if count > maxAlerts || names > maxAlertNames {
		return nil, &mail.Busy{Cause: fmt.Sprintf("%d alerts are still going out or await answers, and one must end or be cancelled first", count-1), RetryAfter: retryWhenFull}
	}
	if memory > s.memory {
		return nil, &mail.Busy{Cause: "the node has no memory for this list until other alerts and roll calls have ended or been cancelled, and are no longer followed", RetryAfter: retryWhenFull}
	}
	return spare, nil
}

// footprint is the most memory that an alert with that cost takes.
func footprint(cost, names int) int64 { return int64(cost + 16*names) }

// placesLetters reports whether a later alert is still owed to a name whose letter of this one may have been written after
// that began. Without its alert, that letter would count from then, and after a catch-up could seem to have overtaken the later one.
func (s *Sender) placesLetters(a *alert) bool {
	return slices.ContainsFunc(s.list, func(later *alert) bool {
		began := s.log.Key(later.number)
		return later.unsent > 0 && later.ended.None() && s.log.Key(a.number).Less(began) && a.has(func(r recipient) bool {
			if !r.is(tagged) {
				return false
			}
			if owed, found := later.find(r.name()); !found || !owed.unsent() {
				return false
			}
			m := s.door.Find(r.tag().Key())
			return m == nil || began.Less(s.log.Key(m.Number()))
		})
	})
}

func (s *Sender) underWay(a *alert) bool {
	return a.ended.None() && (a.unsent > 0 || a.has(func(r recipient) bool { return s.letterOf(r).Pending() }))
}

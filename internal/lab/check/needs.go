package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// A need is something that must hold for resumeWithin before a node owes anything. It returns the earliest time, from
// the one given, at which such a stretch begins, or forever. Needs come from the scenario alone.
type need func(from time.Duration) time.Duration

// earliest finds the first time from first to last at which a stretch begins that meets every need, or forever.
func earliest(first, last time.Duration, needs ...need) time.Duration {
	for met, i := 0, 0; met < len(needs); i++ {
		next := needs[i%len(needs)](first)
		if next > last || next == forever {
			return forever
		}
		if next > first {
			first, met = next, 0
		}
		met++
	}
	return first
}

// throughout reports whether the needs are met in each stretch of a row of them, from first to last.
func throughout(needs []need, first, last time.Duration) bool {
	for at := first; at+resumeWithin <= last; at += resumeWithin {
		if earliest(at, at, needs...) == forever {
			return false
		}
	}
	return true
}

// anyOf is met when one of the needs is.
func anyOf(needs ...need) need {
	return func(from time.Duration) time.Duration {
		first := forever
		for _, n := range needs {
			first = min(first, n(from))
		}
		return first
	}
}

// clearOf is met outside all of the outages.
func clearOf(lists ...scenario.Outages) need {
	outages := scenario.Outages(slices.Concat(lists...)).Union(nil)
	return func(from time.Duration) time.Duration {
		for from != forever && !outages.UpThrough(from, from+resumeWithin) {
			from = outages.Next(from).To
		}
		return from
	}
}

// path is met while one path joins two running nodes.
func (j *judge) path(a, b int) need {
	return func(from time.Duration) time.Duration { return j.steady().first(true, a, b, from, j.h.End) }
}

// keeper is met unless every friend that a node could write to has a disk that takes no write. One with no room will do.
func (j *judge) keeper(node int) need {
	var all []scenario.Outages
	var each []need
	for _, e := range j.edges[node] {
		failing := j.lives[e.Friend].failing
		if all = append(all, failing); j.s.Links[e.Link].Usable() {
			each = append(each, clearOf(j.timeline.Links[e.Link], failing))
		}
	}
	return anyOf(append(each, clearOf(all...))...)
}

// friendsToCatchUp is met while each of a node's friends is in reach or given up.
func (j *judge) friendsToCatchUp(node int) (needs []need) {
	for _, e := range j.edges[node] {
		needs = append(needs, anyOf(j.path(node, e.Friend), j.givenUp(node, e.Link)))
	}
	return needs
}

// givenUp is met for as long as a give-up is sure to hold.
func (j *judge) givenUp(node, link int) need {
	return func(from time.Duration) time.Duration {
		for _, g := range j.lives[node].giveUps {
			if g.link == link && max(from, g.at) < g.until {
				return max(from, g.at)
			}
		}
		return forever
	}
}

// afterSign is for ends that were put on an image. Until its sign is due, such a node either works or catches up, which
// takes all its friends. Only a letter that the image may lack has to wait for the sign itself.
func (j *judge) afterSign(r scenario.Row) (needs []need) {
	for _, node := range []int{r.From, r.To} {
		switch l := &j.lives[node]; {
		case len(l.unsigned) == 0:
		case node == r.From && l.lost(r.At, forever) != forever:
			needs = append(needs, clearOf(l.unsigned))
		default:
			able := append(j.friendsToCatchUp(node), clearOf(l.full))
			needs = append(needs, anyOf(clearOf(l.unsigned), func(from time.Duration) time.Duration { return earliest(from, forever, able...) }))
		}
	}
	return needs
}

// toDeliver lists what a message needs in order to arrive, and perhaps to be accepted first. A full disk stops no relay,
// and no mail that is already in its outbox.
func (j *judge) toDeliver(r scenario.Row, toAccept bool) []need {
	from, to := &j.lives[r.From], &j.lives[r.To]
	needs := []need{j.path(r.From, r.To), clearOf(from.behind, from.failing, to.behind, to.full, to.unread)}
	needs = append(needs, j.afterSign(r)...)
	if toAccept {
		needs = append(needs, clearOf(from.full))
	}
	return needs
}

// toSettle lists what an unconfirmed message needs. Unless its destination knows that it arrived, any of the friends
// there might know better.
func (j *judge) toSettle(r scenario.Row, arrived bool) []need {
	from, to := &j.lives[r.From], &j.lives[r.To]
	needs := []need{j.path(r.From, r.To), clearOf(from.behind, from.failing, to.behind, to.failing), j.keeper(r.To), j.keeper(r.From)}
	needs = append(needs, j.afterSign(r)...)
	for _, e := range j.edges[r.To] {
		if !arrived {
			needs = append(needs, j.path(r.To, e.Friend))
		}
	}
	return needs
}

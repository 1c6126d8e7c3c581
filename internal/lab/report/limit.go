package report

import (
	"maps"
	"slices"
)

// A Limit is one of those in docs/promises.md, by its anchor there. Scenarios cannot meet the others.
type Limit string

// The limits.
const (
	LastCopy       Limit = "the-last-copy"
	DoneAlone      Limit = "done-alone"
	LostHistory    Limit = "lost-history"
	LostPlace      Limit = "a-lost-place"
	HalfOpen       Limit = "passed-while-half-open"
	FormerFriends  Limit = "former-friends"
	OldImage       Limit = "an-old-image"
	ImageAndFault  Limit = "an-image-and-a-second-fault"
	UnmeasuredTime Limit = "unmeasured-time"
)

// LimitsMet lists the limits of which the run had a case.
func (r *Report) LimitsMet() []Limit { return slices.Sorted(maps.Keys(r.Limits)) }

func (r *Report) limitCounts() (counts []string) {
	for _, limit := range r.LimitsMet() {
		counts = append(counts, some(r.Limits[limit], "of "+string(limit)))
	}
	return counts
}

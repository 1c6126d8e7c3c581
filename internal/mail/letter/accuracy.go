package letter

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A piece can leave no room for a further field, and a slow radio pays for each byte. So a request that is
// [Request.Rated] has each age's accuracy in the lowest two bits of its milliseconds, which earlier releases take for time.
const (
	ratedBit = 1 // in the kind of the tail, where they ignore it
	ageUnit  = 4 * time.Millisecond
)

// sentAge is an item's age as it is encoded.
func (q *Request) sentAge(item *Item) time.Duration {
	if !q.Rated {
		return item.Age
	}
	return item.Age.Truncate(ageUnit) + time.Duration(item.AgeIs)*time.Millisecond
}

// readRatings undoes sentAge, once the tail has been read.
func (q *Request) readRatings() {
	for i := range q.Items {
		if item := &q.Items[i]; q.Rated {
			item.Age, item.AgeIs = item.Age.Truncate(ageUnit), min(wire.Accuracy(item.Age%ageUnit/time.Millisecond), wire.Estimated)
		}
	}
}

// AccuracyOf returns that of an item's age. Earlier releases do not say whether they went by their date. Nor does a courier,
// or a request whose way was not timed.
func (q *Request) AccuracyOf(item *Item) wire.Accuracy {
	if !q.Rated {
		return wire.Estimated
	}
	return item.AgeIs
}

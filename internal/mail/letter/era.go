package letter

import (
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A name's record has its era, and which of these ages that had reached when the record was signed. A sender of an earlier
// release, which does not ask first, learns from that age that a letter left after a loss. Each step costs one copy of the record in each book.
var eraAges = [...]time.Duration{0, 5 * time.Second, time.Minute, time.Hour}

// PublishEra returns the number for a record. It grows with the era and with its age, and is 1 for the first era.
func PublishEra(era mark.Term, age time.Duration) uint64 {
	step := 0
	for era != 0 && step+1 < len(eraAges) && eraAges[step+1] <= age {
		step++
	}
	return uint64(era)*uint64(len(eraAges)) + uint64(step) + 1
}

// PublishedEra returns the era of PublishEra. It takes 0, for no record, as the first era.
func PublishedEra(published uint64) mark.Term {
	return mark.Term((max(published, 1) - 1) / uint64(len(eraAges)))
}

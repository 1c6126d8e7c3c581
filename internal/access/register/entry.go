package register

import (
	"cmp"
	"fmt"
	"iter"
	"strings"

	"harborline.example/voltmesh/internal/access"
)

// A place is one word that says where in the folder a pass is.
const (
	// ByHand is the place of the passes that an owner writes herself: api.token, and forwards.
	ByHand = "by-hand"
	// Early stands for the place of one that has come with a copy from before the node had a register.
	Early = "restored-early"
	// OfPerson and OfToken are followed by a label. Such a place has one pass at a time.
	OfPerson, OfToken = "person-", "token-"

	gone    = "-"
	unknown = "?" // v0.6 logged no places
)

func labelled(place string) bool {
	return strings.HasPrefix(place, OfPerson) || strings.HasPrefix(place, OfToken)
}

// An entry is what is known of a pass. The file and the log's rows have a line for each.
type entry struct {
	serial  uint32 // orders the passes of a label, and is 0 until the log has opened
	revoked bool
	place   string
}

// join never undoes a revocation, except as v0.6 did: it let a pass be written by hand again, with a higher serial.
func (e entry) join(other entry) entry {
	if other.serial > e.serial {
		e, other = other, e
	}
	if e.revoked || other.revoked && (other.serial == e.serial || other.place != unknown || labelled(e.place)) {
		e.revoked = true
	}
	if labelled(other.place) || e.place == unknown {
		e.place = cmp.Or(other.place, e.place)
	}
	e.place = cmp.Or(e.place, other.place)
	return e
}

func (e entry) line(pass access.Pass) string {
	count := 2 * uint64(e.serial)
	if e.revoked {
		count++
	}
	return fmt.Sprintf("%016x %d %s\n", pass, count, e.place)
}

// entriesIn skips the lines that are damaged.
func entriesIn(text string) iter.Seq2[access.Pass, entry] {
	return func(yield func(access.Pass, entry) bool) {
		for line := range strings.Lines(text) {
			var pass access.Pass
			var count uint32
			var place string
			if _, err := fmt.Sscanf(line, "%x %d %s", &pass, &count, &place); err == nil && !yield(pass, entry{count / 2, count%2 == 1, place}) {
				return
			}
		}
	}
}

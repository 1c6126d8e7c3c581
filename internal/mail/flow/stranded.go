package flow

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// A name that cannot be found may come back behind the thinnest link that its sender knows of, and so may all such names.
// Senders cannot know of each other until then, so each leaves room on that link for a crowd.
const strandedCrowd = 32

// Strands reports whether a body for a name whose way is not known would leave more waiting for such names than this
// node's part of that link can carry by its deadline. The path is nil if the name has no mail.
func Strands[T any](l *Loaded, p *Path[T], thinnest uint8, size int, deadline time.Duration) bool {
	if thinnest == 0 || l.stranded <= relay.Light || p != nil && p.known || size <= smallBody && (p == nil || p.small.letters < few) {
		return false
	}
	return float64(l.stranded+Cost(size)) > relay.Rate(field.Limit{Thin: thinnest})*deadline.Seconds()/strandedCrowd
}

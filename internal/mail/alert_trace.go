package mail

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// An AlertTrace is what is left of a forgotten alert. It lets a command that has lost its key see that it may be about to repeat one.
type AlertTrace struct{ ID, Digest string }

// AlertDigest stands for a body and the IDs of some names, in any order.
func AlertDigest(body []byte, names iter.Seq[wire.ID]) string {
	var sum uint64
	for id := range names {
		sum += uint64(id)
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clip(body), sum)))
}

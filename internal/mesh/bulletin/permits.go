package bulletin

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// PermitsIn returns those of a board that [Board.Save] has encoded.
func PermitsIn(authority identity.VerifyKey, saved []byte) (permits []identity.Permit) {
	b := NewBoard(identity.Self{Authority: authority}, func(int) {})
	b.Load(0, time.Time{}, saved)
	for _, s := range b.senders {
		permits = append(permits, s.permit)
	}
	return permits
}

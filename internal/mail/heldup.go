package mail

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// HeldUp is a sender that a half-open node has told to wait.
type HeldUp struct {
	From   identity.Name
	Waited time.Duration
	Cause  string
}

// Why a sender is held up.
const (
	CannotClaim = "no_claim"  // it cannot say where its earlier mail lies: it runs an earlier release, or has lost history too
	MayBeUnread = "unread"    // nothing in reach shows that its earlier mail was read
	WasUnderWay = "under_way" // one of its messages may have arrived just before the loss
)

package mailbox

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
)

// On real links a friend may notice first. Here the copy has the link to itself for a while.
func TestANodeWhoseFriendHasServedAnotherCopyStopsItsMail(t *testing.T) {
	r := newRig(t)
	original, twin := r.own, &desk{rig: r, name: "own", friend: "pal", boots: 100}
	twin.boot(original.Clone(), disk.Origin{})
	for _, r.own = range []*desk{original, twin, original} {
		r.own.offer("far", 10, time.Hour)
		r.run(10 * time.Second)
	}
	var closed *mail.Closed
	if _, _, err := original.box.Inbox(r.now, "", 1); !errors.As(err, &closed) || !closed.Cloned {
		t.Errorf("reading its inbox gives %v", err)
	}
}

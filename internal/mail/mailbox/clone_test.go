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

// Each copy is closed by something else before its friend can show it the other's mail, as by a destination's answer.
func TestCopiesThatTakeTurnsCatchingUpAreNoticed(t *testing.T) {
	r := newRig(t)
	original, twin := r.own, &desk{rig: r, name: "own", friend: "pal", boots: 100}
	twin.boot(original.Clone(), disk.Origin{})
	for turn, d := range []*desk{twin, twin, original} {
		r.own = d
		d.box.log.Guard.Contradict(r.now, "far")
		r.run(10 * time.Second)
		_, _, err := d.box.Inbox(r.now, "", 1)
		closed, _ := errors.AsType[*mail.Closed](err)
		if d == twin && err != nil || d == original && (closed == nil || !closed.Cloned) {
			t.Fatalf("in turn %d, reading the inbox gives %v", turn, err)
		}
	}
	original.boot(original.Memory, disk.Origin{})
	r.run(10 * time.Second)
	if _, _, err := original.box.Inbox(r.now, "", 1); err != nil {
		t.Errorf("after a restart, reading the inbox gives %v", err)
	}
}

package mailbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// overstate has a keeper's answer claim a mark that its owner never wrote. It reports whether the datagram had one.
func overstate(d *post.Datagram) bool {
	frame, err := keeper.ParseFrame(d.Payload)
	if err != nil || frame.ToKeeper() {
		return false
	}
	in := wire.NewReader(frame.Data)
	m, err := keeper.ParseMessage(in.Bytes(post.MaxPayload))
	if err != nil || m.Verb != keeper.Answer {
		return false
	}
	m.Highest.Place += 20
	frame.Data = append(wire.AppendBytes(nil, m.Encode()), in.Rest()...)
	d.Payload = frame.Encode()
	return true
}

// The friend has the node ask again, and then lies once.
func TestAFriendCannotStopANodeByClaimingAMark(t *testing.T) {
	knownissue.Expect(t, "A friend who lies can stop a node's mail")
	r := newRig(t)
	r.own.offer("far", 10, time.Hour)
	r.run(time.Second)
	r.own.give(post.Datagram{From: "pal", Class: post.Keeping, Payload: (&keeper.Frame{Kind: keeper.Stranger}).Encode()})
	for lied := false; !lied; r.carried++ {
		if r.carried == len(r.sent) {
			t.Skip("the friend was not asked")
		}
		if p := r.sent[r.carried]; p.to == "pal" {
			r.pal.give(p.Datagram)
		} else if p.to == "own" {
			lied = overstate(&p.Datagram)
			r.own.give(p.Datagram)
		}
	}
	r.run(time.Minute)
	if _, _, err := r.own.box.Inbox(r.now, "", 1); err != nil {
		t.Errorf("reading its inbox gives %v", err)
	}
}

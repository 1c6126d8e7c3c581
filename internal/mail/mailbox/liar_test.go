package mailbox

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// overstate changes a keeper's answer, if the datagram has one. The answer must be all that the stream has so far.
func overstate(d *post.Datagram, lie func(*keeper.Message)) bool {
	frame, err := keeper.ParseFrame(d.Payload)
	if err != nil || frame.ToKeeper() {
		return false
	}
	in := wire.NewReader(frame.Data)
	m, err := keeper.ParseMessage(in.Bytes(post.MaxPayload))
	if err != nil || m.Verb != keeper.Answer {
		return false
	}
	lie(&m)
	frame.Data = append(wire.AppendBytes(nil, m.Encode()), in.Rest()...)
	d.Payload = frame.Encode()
	return true
}

// lieOnce carries datagrams until the friend has answered.
func (r *rig) lieOnce(lie func(*keeper.Message)) {
	for lied := false; !lied; r.carried++ {
		if r.carried == len(r.sent) {
			r.t.Fatal("the friend was not asked")
		}
		if p := r.sent[r.carried]; p.to == "pal" {
			r.pal.give(p.Datagram)
		} else if p.to == "own" {
			lied = overstate(&p.Datagram, lie)
			r.own.give(p.Datagram)
		}
	}
}

// The friend lies at a start, or has the node ask again.
func TestAFriendCannotStopANodeByAClaim(t *testing.T) {
	for claim, lie := range map[string]func(*keeper.Message){
		"a later mark":      func(m *keeper.Message) { m.Highest.Place += 20 },
		"a later safe mark": func(m *keeper.Message) { m.Safe = mark.Mark{Place: m.Highest.Place + 20, Boot: m.Highest.Boot} },
		"another boot":      func(m *keeper.Message) { m.Highest.Boot += 2 },
		"a later term":      func(m *keeper.Message) { m.Term += 1 << 30 },
		"a later batch": func(m *keeper.Message) {
			m.Highest.Place += 20
			m.Held[len(m.Held)-1].Last += 20
		},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(claim, func(t *testing.T) {
				r := newRig(t)
				r.own.offer("far", 10, time.Hour)
				if r.run(time.Second); restarts {
					r.own.boot(r.own.Memory, disk.Origin{})
					r.own.advance()
				} else {
					r.own.give(post.Datagram{From: "pal", Class: post.Keeping, Payload: (&keeper.Frame{Kind: keeper.Stranger}).Encode()})
				}
				r.lieOnce(lie)
				r.run(time.Minute)
				if _, _, err := r.own.box.Inbox(r.now, "", 1); err != nil || r.own.box.log.Term() != 0 {
					t.Errorf("reading its inbox gives %v, in term %d", err, r.own.box.log.Term())
				}
			})
		}
	}
}

// The friend has a batch, or has only the mark of one for which it had no room.
func TestAFriendCanProveThatAnImageIsOld(t *testing.T) {
	for _, size := range []int{10, 60_000} {
		r := newRig(t)
		r.limit = 64 << 10
		r.pal.boot(r.pal.Memory, disk.Origin{})
		r.own.offer("far", 10, time.Hour)
		r.run(time.Second)
		image := r.own.Clone()
		r.own.offer("far", size, time.Hour)
		r.run(time.Second)
		if full := r.own.box.Status(r.now).FullFriends; slices.Contains(full, "pal") != (size > 10) {
			t.Fatalf("with %d bytes the full friends are %v", size, full)
		}
		r.own.boot(image, disk.Origin{})
		if r.run(time.Second); r.own.box.log.Term() == 0 {
			t.Errorf("after %d bytes it has not caught up", size)
		}
	}
}

package mailbox

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// The test answers for the destination, with the clock of a box that it then hands the piece to.
func TestAPieceMustComeAgainThoughTheLastBootHadTheVerySameClock(t *testing.T) {
	const lastBoot, thisBoot = 1 << 60, 1 << 50
	for name, c := range map[string]struct {
		answeredBy uint64
		timedOut   bool
		unread     int
	}{
		"this boot":                    {thisBoot, false, 1},
		"the last boot":                {lastBoot, false, 0},
		"this boot, and a timeout":     {thisBoot, true, 1},
		"the last boot, and a timeout": {lastBoot, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.own.offer("far", 1, time.Hour)
			r.run(10 * time.Millisecond)
			_, question := r.lastRequest()
			answer := letter.Answer{Current: true, Clock: r.pal.box.clockStart + r.now, Acks: []uint32{question.Serial}}
			r.own.give(post.Datagram{From: "far", Class: post.Signal, Boot: c.answeredBy, Payload: answer.AppendHead(nil)})
			r.run(10 * time.Millisecond)
			piece, q := r.lastRequest()
			for end := r.now + time.Minute; c.timedOut && q.Short && r.now < end; piece, q = r.lastRequest() {
				r.run(10 * time.Millisecond)
			}
			if q.Short == c.timedOut || len(q.Items) != 1 || q.Items[0].Ask != letter.Take {
				t.Fatalf("it sent %+v", q)
			}
			piece.OwnBoot = thisBoot
			r.pal.give(piece)
			r.run(10 * time.Millisecond)
			if got := r.pal.box.Status(r.now).Unread; got != c.unread {
				t.Errorf("%d letters were taken", got)
			}
		})
	}
}

func TestAnAnswerToTheLastBootLetsNoPieceLeaveThoughTheSerialsAreTheSame(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newRig(t)
		first := r.own.box.outbox.Serial
		r.own.offer("far", 1, time.Hour)
		r.run(10 * time.Millisecond)
		question, asked := r.lastRequest()
		question.Boot = 1 << 60
		r.cut = true
		r.pal.give(question)
		answer := r.sent[len(r.sent)-1].Datagram
		r.run(0)
		answer.From, answer.OwnBoot, r.cut = "far", question.Boot, false
		if restarts {
			r.own.boot(r.own.Memory, disk.Origin{})
			r.own.box.serial, answer.OwnBoot = first, 1<<50
			r.run(100 * time.Millisecond)
		}
		if _, q := r.lastRequest(); q.Serial != asked.Serial {
			t.Fatalf("it asked with %d, and then with %d", asked.Serial, q.Serial)
		}
		r.own.give(answer)
		r.run(10 * time.Millisecond)
		if _, q := r.lastRequest(); (len(q.Items) == 0) != restarts {
			t.Errorf("restart %t: it sent %+v", restarts, q)
		}
	}
}

// lastRequest is of those to the name "far".
func (r *rig) lastRequest() (post.Datagram, letter.Request) {
	for _, p := range slices.Backward(r.sent) {
		if q, err := letter.ParseRequest(p.Payload); err == nil && p.to == "far" {
			return p.Datagram, q
		}
	}
	r.t.Fatal("nothing was sent")
	return post.Datagram{}, letter.Request{}
}

// A piece that leaves no room for its stamp does not say whose clock it has read.
func TestAnUntiedPieceThatCrossesARestartHasAnEstimatedAge(t *testing.T) {
	r := newRig(t)
	start := r.own.box.clockStart
	r.run(time.Minute)
	item := letter.Item{Ask: letter.Take, Number: number(1), Size: 5, Piece: []byte("first")}
	piece := encodeRequest(letter.Request{LeftAt: start + r.now, Items: []letter.Item{item}})
	r.own.boot(r.own.Memory, disk.Origin{})
	r.own.box.clockStart = start - time.Minute // by chance
	r.run(time.Minute)
	r.own.give(post.Datagram{From: "far", Payload: piece})
	r.run(time.Second)
	if list, _, _ := r.own.box.Inbox(r.now, "", 1); len(list) > 0 && list[0].Age < time.Minute && list[0].AgeIs != wire.Estimated {
		t.Errorf("a letter of a minute has the age %s", list[0].Age)
	}
}

package mailbox

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mesh/post"
)

func TestMailThatCanBeReadAgainIsKept(t *testing.T) {
	r := newRig(t)
	r.cut = true
	item := letter.Item{Ask: letter.Take, Number: number(1), Size: 5, Piece: []byte("first")}
	r.own.give(post.Datagram{From: "far", Payload: encodeRequest(letter.Request{Items: []letter.Item{item}})})
	r.run(time.Second)
	var late [][]byte
	r.own.Damage(func(log string, i uint64) bool {
		if record := local.Late(log, r.own.Read(log, i)); log == disk.Own && record != nil {
			late = append(late, record)
		}
		return log == disk.Own
	})
	r.cut, r.carried = false, len(r.sent)
	var terms []string
	for i, origin := range []disk.Origin{{Suspect: "damaged"}, {}, {}} {
		r.own.boot(r.own.Memory, origin)
		r.run(time.Minute)
		if list, _, err := r.own.box.Inbox(r.now, "", 10); err != nil || len(list) != min(i, 1) {
			t.Fatalf("start %d has %d letters: %v", i, len(list), err)
		}
		term, _ := r.own.box.Term(r.now)
		terms = append(terms, term)
		r.own.Memory.Commit(disk.Own, disk.Write{Append: late})
		r.own.Memory.Complete(disk.Own)
	}
	if len(slices.Compact(terms)) != 2 {
		t.Error("it caught up for what it had")
	}
}

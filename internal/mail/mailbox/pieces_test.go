package mailbox

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Each of 200 senders begins ten letters of the largest size, 125 MiB in all, and then goes quiet.
func TestLettersThatAreNeverFinishedTakeBoundedMemoryForABoundedTime(t *testing.T) {
	r := newRig(t)
	before := liveBytes()
	_, piece := letter.Bounds(mail.MaxBody, 0)
	for sender := range 200 {
		for place := range uint64(10) {
			item := letter.Item{Ask: letter.Take, Number: number(place + 1), Size: mail.MaxBody, Piece: make([]byte, piece)}
			if place > 0 {
				item.Previous = number(place).Mark
			}
			r.own.give(post.Datagram{From: identity.Name(fmt.Sprint("s", sender)), Payload: encodeRequest(letter.Request{Items: []letter.Item{item}})})
		}
	}
	if held := liveBytes() - before; held < 1<<20 || held > 10<<20 {
		t.Errorf("%d bytes are held", held)
	}
	r.pal.offer("own", 100, time.Hour)
	r.run(time.Second)
	if r.unread() != 1 {
		t.Error("a small letter has to wait")
	}
	r.pal.offer("own", mail.MaxBody, time.Hour)
	r.run(45 * time.Second)
	r.sent, r.carried = nil, 0
	if held := liveBytes() - before; held > 10<<20 || r.unread() != 2 {
		t.Errorf("%d bytes are held, and %d letters have arrived", held, r.unread())
	}
	r.now += mail.MaxDeadline
	r.run(0)
	if held := liveBytes() - before; held > 2<<20 {
		t.Errorf("%d bytes are still held when no letter can have time left", held)
	}
	runtime.KeepAlive(r)
}

package keeper

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/post"
)

type onward struct {
	post.EscortOffice
	sent int
}

func (o *onward) Escort(time.Duration, identity.Name, []byte) { o.sent++ }

// entrust gives a new keeper a note, and that many requests that wait for it. Every second one is for the keeper itself.
func entrust(t *testing.T, note Message, requests int) (*visit, *onward) {
	d, o := (&desk{T: t}).boot(0), new(onward)
	d.keeper.escorts = o
	v := d.ask().tell(note)
	request := Message{Verb: Escort, After: v.stream.Acked(), Sealed: []byte("take it")}
	for i := range requests {
		if i%2 == 0 {
			v.tell(request)
		} else {
			d.keeper.Await("owner", Gate{v.token, request.After}, func(time.Duration) { o.sent++ })
		}
	}
	d.keeper.Await("owner", Gate{Token: v.token + 1}, func(time.Duration) { t.Error("the gate of another session has opened") })
	if d.keeper.Advance(0); o.sent != 0 {
		t.Fatal("a request left before its note was synced")
	}
	return v, o
}

func TestALimitedNumberOfRequestsGoOnOnceTheirNoteIsSynced(t *testing.T) {
	v, o := entrust(t, batch(1, 1), 2*mostEscorted)
	v.sync()
	if v.tell(batch(2, 2)).sync(); o.sent != mostEscorted {
		t.Errorf("%d left", o.sent)
	}
}

func TestARequestNeverLeavesWithoutItsNote(t *testing.T) {
	for name, c := range map[string]struct {
		note Message
		then func(*visit)
	}{
		"a later boot asks": {batch(1, 1), func(v *visit) { v.ask() }},
		"the write fails":   {batch(1, 1), func(v *visit) { v.writing = false; v.Complete("owner"); v.keeper.Synced("owner", errors.New("failed")) }},
		"the write hangs":   {batch(1, 1), func(v *visit) { v.keeper.Advance(hungAfter) }},
		"a patch is missed": {patched(1, bytes.Repeat([]byte("text"), 30)), func(v *visit) { v.tell(batch(2, 2)) }},
	} {
		v, o := entrust(t, c.note, 2)
		c.then(v)
		v.sync()
		if v.keeper.Advance(hungAfter); o.sent != 0 {
			t.Errorf("%s, and the request leaves", name)
		}
	}
}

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

// entrust gives a new keeper a note of an earlier release, and that many requests that wait for it. Every second one is for the keeper itself.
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

func TestAKeeperThatHasVouchedForANoteHasItOrIsNotSteady(t *testing.T) {
	for name, c := range map[string]struct {
		then   func(*visit)
		steady bool
	}{
		"it is synced":      {func(v *visit) { v.sync() }, true},
		"a later boot asks": {func(*visit) {}, false},
		"the write fails":   {func(v *visit) { v.writing = false; v.Fail("owner"); v.keeper.Synced("owner", errors.New("failed")) }, false},
		"it restarts":       {func(v *visit) { v.writing = false; v.Crash(func(int) int { return 0 }); v.boot(0) }, false},
	} {
		for _, request := range []string{"", "take it"} {
			d, o := (&desk{T: t, format: passesEarlyFrom}).boot(0), new(onward)
			d.keeper.escorts = o
			v := d.ask().tell(Message{Verb: Steady}, batch(1, 1)).tell(batch(2, 2)) // the note waits behind a write
			frames := len(d.frames)
			if v.tell(Message{Verb: Escort, After: v.stream.Acked(), Sealed: []byte(request)}); request != "" && o.sent != 1 || request == "" && len(d.frames) == frames {
				t.Fatalf("%q waits for the disk", request)
			}
			c.then(v)
			if a := d.ask().answer; a.Steady != c.steady || (a.Highest.Place == 2) != c.steady {
				t.Errorf("%s, and after %q the answer has up to %d and says that it is steady: %t", name, request, a.Highest.Place, a.Steady)
			}
		}
	}
}

package keeper

import (
	"bytes"
	"testing"

	"harborline.example/voltmesh/internal/mesh/post"
)

func patched(place uint64, text []byte) Message {
	m := batch(place, place)
	m.Patches = []Patch{Patch{At: 2, Size: len(text) - 3, Pad: post.Pad{Count: 7}, Offset: 3}.Checked(text[3:])}
	return m
}

func (d *desk) stored() uint64 { return d.frames[len(d.frames)-1].Stored }

// heard returns the keeper's next message.
func (v *visit) heard() Message {
	for _, f := range v.frames {
		v.stream.Receive(0, f.Segment)
	}
	encoded, _, _ := v.stream.Read()
	m, _ := ParseMessage(encoded)
	return m
}

func TestAPatchIsFilledOnlyWithItsOwnText(t *testing.T) {
	d, text := (&desk{T: t}).boot(0), bytes.Repeat([]byte("text"), 30)
	v := d.ask()
	d.keeper.Handed(0, "owner", 7, text)
	for sender := range 1000 { // each has come to the same count
		d.keeper.Handed(0, "owner", 7, bytes.Repeat([]byte{byte(sender)}, len(text)))
	}
	v.tell(patched(1, text)).sync()
	if m := v.tell(Message{Verb: Fetch, Run: run(1, 1)}).heard(); len(m.Patches) != 1 || !bytes.Equal(m.Patches[0].Text, text[3:]) {
		t.Fatalf("it has %+v", m)
	}
	d.boot(0).ask().want(1, run(1, 1))
}

func TestNothingPastAnUnfilledBatchCountsAsStored(t *testing.T) {
	text := bytes.Repeat([]byte("text"), 30)
	for name, hand := range map[string]func(k *Keeper){
		"to another": func(k *Keeper) { k.Handed(0, "other", 7, text) },
		"long ago":   func(k *Keeper) { k.Handed(0, "owner", 7, text); k.Handed(handedFor, "owner", 8, text) },
		"crowded out": func(k *Keeper) {
			for count := range uint64(HandedBytes / len(text)) {
				k.Handed(0, "owner", 7+count, text)
			}
		},
	} {
		d := (&desk{T: t}).boot(0)
		v := d.ask()
		hand(d.keeper)
		first := v.tell(batch(1, 1)).stream.Acked()
		second := v.tell(patched(2, text)).stream.Acked()
		v.tell(batch(3, 3)).sync()
		if m := v.heard(); m.Verb != Fetch || m.Run != run(2, 2) {
			t.Fatalf("%s: it asks for %+v", name, m)
		}
		v.tell(batch(2, 2)).give(Frame{Kind: Probe, Token: v.token})
		if d.stored() < first || d.stored() >= second {
			t.Errorf("%s: it reports %d, and the missing batch lies from %d to %d", name, d.stored(), first, second)
		}
		if d.sync(); d.stored() != v.stream.Acked() {
			t.Errorf("%s: in the end it reports %d of %d", name, d.stored(), v.stream.Acked())
		}
		d.ask().want(3, run(1, 3))
	}
}

func TestDamageThatAnEnclosureMeetsIsToldToTheOwner(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.ask().tell(batch(1, 2)).sync()
	d.keeper.disk = unreadable{d}
	d.keeper.PatchText("owner", PatchLabel(run(1, 2).Mark, 0))
	if d.keeper.Advance(0); d.frames[len(d.frames)-1].Kind != Stale {
		t.Error("the owner goes on counting on that copy")
	}
}

type unreadable struct{ *desk }

func (unreadable) Read(string, uint64) []byte { return nil }

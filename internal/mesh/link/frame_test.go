package link

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"
)

func FuzzFrame(f *testing.F) {
	for _, seed := range []frame{
		{seq: 1, part: 1, parts: 2, parcel: []byte("x")},
		{seq: 1, part: 7, parts: fineParts, parcel: []byte("x")},
		{fine: true},
		{cap: 64, dated: true, clock: 7},
		{reading: 1000 * time.Hour, asksReading: true},
		{urgency: ackNow, grade: ruined, ack: ack{newest: 7, missing: 5, held: time.Second, first: true}, seq: 3, parcel: []byte("x")},
	} {
		f.Add(seed.append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if decoded, err := readFrame(b); err == nil {
			if again, err := readFrame(decoded.append(nil)); err != nil || !reflect.DeepEqual(again, decoded) {
				t.Fatalf("%+v comes back as %+v (%v)", decoded, again, err)
			}
		}
	})
}

func TestTheLongestFrameFitsAPacket(t *testing.T) {
	f := frame{ack: ack{missing: 1, held: time.Hour}, parcel: make([]byte, MaxParcel)}
	if size := sealedHeader + len(f.append(nil)) + tagSize; size != MaxPacket {
		t.Errorf("it has %d bytes", size)
	}
}

func TestAFrameSkipsFieldsOfALaterVersion(t *testing.T) {
	want := frame{urgency: ackNow, cap: 64, seq: 9, parcel: []byte("x")}
	b := bytes.Replace(want.append(nil), []byte{fieldCap, 1, 64}, []byte{200, 3, 0, 1, 2, fieldCap, 2, 64, 99, 201, 0}, 1)
	if got, err := readFrame(b); err != nil || !bytes.Contains(b, []byte{201}) || !reflect.DeepEqual(got, want) {
		t.Errorf("it reads as %+v (%v)", got, err)
	}
}

func TestADialMayBeLongerInALaterVersion(t *testing.T) {
	p := newPair(1)
	p.ahead = func(f inFlight) {
		if f.packet[0]&kindMask == kindDial {
			longer := slices.Concat(f.packet[:len(f.packet)-stampSize], []byte("more"))
			p.air[0].packet = append(longer, p.ends[0].At(0).stamp(longer)...)
		}
	}
	p.run(time.Second)
	p.expect(t, true)
}

// A small router's int has 32 bits. Run this with GOARCH=386 too.
func TestNoCounterWraps(t *testing.T) {
	for _, bytes := range []int64{math.MaxInt32 - 50_000, math.MaxUint32 - 50_000} {
		for _, number := range []uint32{math.MaxUint16 - 100, lastPacketNumber - 2000} {
			p := settledPair(1, 8*ms, 0)
			p.loss = 0.05
			for _, e := range p.ends {
				s := e.At(0).session
				e.uplink.sent, e.uplink.left, s.answered = bytes, bytes, bytes
				s.sent, s.lastSeq, s.received, s.parcels = number, number, window{newest: number}, window{newest: number}
				e.padding = 1000
				e.send(500)
			}
			p.run(20 * time.Second)
			for _, e := range p.ends {
				if len(e.got) != 500 || e.acked != 500 {
					t.Errorf("from byte %d and packet %d, %d parcels arrived and %d were acknowledged", bytes, number, len(e.got), e.acked)
				}
			}
		}
	}
}

func TestASessionEndsBeforeItsNumbersWrap(t *testing.T) {
	p := settledPair(1, 8*ms, 0)
	old := p.ends[0].At(0).session
	old.sent, p.ends[1].At(0).session.received = lastPacketNumber-10, window{newest: lastPacketNumber - 10}
	p.trickle(10 * time.Second)
	if p.expect(t, true); p.ends[0].At(0).session == old {
		t.Error("the session goes on")
	}
}

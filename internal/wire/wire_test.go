package wire

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(1<<47|5), []byte("text"), true, uint8(3))
	f.Fuzz(func(t *testing.T, number uint64, text []byte, flag bool, cut uint8) {
		id := ID(number >> 16)
		b := AppendBool(AppendBytes(binary.AppendUvarint(AppendID(nil, id), number), text), flag)
		r := NewReader(b)
		if r.ID() != id || r.Uvarint() != number || !bytes.Equal(r.Bytes(len(text)), text) || r.Bool() != flag || r.Close() != nil {
			t.Fatal("what was read is not what was written")
		}
		r = NewReader(b[:int(cut)%len(b)])
		_, _, _, _ = r.ID(), r.Uvarint(), r.Bytes(len(text)), r.Bool()
		if r.Err() == nil {
			t.Fatal("input that was cut short passed")
		}
	})
}

func TestLimitsAndLeftovers(t *testing.T) {
	if r := NewReader(AppendBytes(nil, "four")); r.Bytes(3) != nil || r.Err() == nil {
		t.Error("a field above its limit passed")
	}
	if r := NewReader([]byte{1, 2}); r.Byte() != 1 || r.Close() == nil {
		t.Error("a leftover byte passed")
	}
}

func TestEveryDurationThatIsWrittenCanBeRead(t *testing.T) {
	for d, want := range map[time.Duration]time.Duration{-time.Hour: 0, century: century, century + time.Second: century, Never: century} {
		r := NewReader(AppendMillis(nil, d))
		if got := Millis(r); got != want || r.Close() != nil {
			t.Errorf("%s is read as %s, %v", d, got, r.Err())
		}
	}
}

func TestAMomentMayBeBeforeZero(t *testing.T) {
	for _, at := range []time.Duration{-century / 10, -time.Hour - 1, -time.Millisecond, -1, 0, time.Hour, century} {
		if got := Moment(NewReader(AppendMoment(nil, at))); got != at.Truncate(time.Millisecond) {
			t.Errorf("%s is read as %s", at, got)
		}
	}
}

package wire

import (
	"bytes"
	"encoding/binary"
	"testing"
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

package stream

import (
	"bytes"
	"math"
	"testing"

	"harborline.example/voltmesh/internal/wire"
)

func TestNoOffsetWraps(t *testing.T) {
	for _, offset := range []uint64{math.MaxInt32 - 5000, math.MaxUint32 - 5000} {
		from, to := Stream{acked: offset, sent: offset}, Stream{received: offset}
		message := bytes.Repeat([]byte("insulin"), 50_000)
		end := from.Write(message)
		for range 1000 {
			to.Receive(0, ReadSegment(wire.NewReader(from.Next().Append(nil))))
			from.Receive(0, ReadSegment(wire.NewReader(to.Next().Append(nil))))
		}
		if got, at, err := to.Read(); !bytes.Equal(got, message) || at != end || err != nil || from.Unacked() > 0 {
			t.Errorf("from %d: %d bytes came, up to %d and not %d: %v", offset, len(got), at, end, err)
		}
	}
}

package letter

import (
	"math"
	"testing"
	"time"
)

func TestAStampGivesItsReadingOnlyToItsOwnBoot(t *testing.T) {
	t.Run("short", func(t *testing.T) { crossBoots(t, true) })
	t.Run("long", func(t *testing.T) { crossBoots(t, false) })
}

func crossBoots(t *testing.T, short bool) {
	boots := []uint64{1 << 50, 1 << 63, math.MaxUint64}
	for _, from := range boots {
		for _, to := range boots {
			sent := Request{Short: short, LeftAt: ClockStarts + time.Millisecond}
			sent.TieTo(from)
			tail := sent.AppendTail(nil)
			got, err := ParseRequest(append(sent.AppendHead(nil), tail...))
			if !short && got.LeftAt != sent.LeftAt {
				t.Errorf("891f273 would read %s", got.LeftAt)
			}
			got.Untie(to)
			want := ofAnotherBoot
			if from == to {
				want = sent.LeftAt
			}
			if err != nil || short && len(tail) > MaxTail || got.LeftAt != want || got.Unasked() {
				t.Errorf("from %x to %x: %s in %d bytes, %v", from, to, got.LeftAt, len(tail), err)
			}
		}
	}
}

func TestOnlyAReadingIsTiedToABoot(t *testing.T) {
	for _, leftAt := range []time.Duration{0, UnaskedAt(time.Unix(2e9, 0))} {
		q := Request{LeftAt: leftAt}
		if q.TieTo(1 << 50); q.Stamp != 0 {
			t.Errorf("%s has a stamp", leftAt)
		}
	}
}

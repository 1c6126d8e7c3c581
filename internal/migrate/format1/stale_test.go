package format1

import "testing"

func TestAnEntryCountsAsAcknowledgedOnceThatIsForgotten(t *testing.T) {
	e := &Entry{At: Position{10, 1}, place: Position{3, 1}}
	var taken, refused Streams
	taken.take(e.place)
	refused.take(Position{4, 1})
	var acked Cursor
	for later := range uint64(mostAckedBoots + 1) {
		want := later == mostAckedBoots
		if acked.Freed(e, &taken) != want || acked.Includes(Passing([]Position{e.At})) != want {
			t.Errorf("with %d later boots: want %v", later, want)
		}
		if acked.Freed(e, &refused) || acked.Freed(e, nil) {
			t.Errorf("with %d later boots, a letter that was never taken is acknowledged", later)
		}
		acked.add(11+later, only(1))
	}
}

func TestStreamsIncludeOnlyWhatTheyHaveComePast(t *testing.T) {
	mine := &Streams{forgot: 2, list: []stream{{boot: 5, floor: 3, taken: spans{{3, 6}, {7, 8}}, refused: spans{{6, 7}}}}}
	for _, c := range []struct {
		stream
		want bool
	}{
		{stream{boot: 5, taken: spans{{1, 6}}}, true},
		{stream{boot: 5, refused: spans{{4, 7}}}, true},
		{stream{boot: 2, taken: spans{{1, 99}}}, true},
		{stream{boot: 5, taken: spans{{6, 7}}}, false},
		{stream{boot: 5, taken: spans{{8, 9}}}, false},
		{stream{boot: 5, refused: spans{{8, 9}}}, false},
		{stream{boot: 4, taken: spans{{1, 2}}}, false},
	} {
		if mine.Includes(&Streams{list: []stream{c.stream}}) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

package outbox

import (
	"runtime"
	"testing"

	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A gauge that sends one reading at a time leaves each outcome in another batch.
func TestAnOutcomeWithABatchToItselfTakesLittleMemory(t *testing.T) {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	batches, l, to := make([]batch.Batch, 20_000), newLedger(), &destination{}
	before := live()
	for i := range batches {
		number := mark.Mark{Place: uint64(2*i + 1), Boot: 1}
		l.putFinal(-1, &message{number: number, to: to, home: batches[i].Home(), verdict: letter.Taken, final: &event{Item: feed.Item{Key: number.Next()}}})
	}
	if each := (live() - before) / len(batches); each > 130 || l.home(7) != batches[7].Home() {
		t.Errorf("each takes %d bytes", each)
	}
}

package flow_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/flow"
	"harborline.example/voltmesh/internal/mesh/field"
)

func TestSmallLettersBehindALargeOneCountAtTheirOwnSizes(t *testing.T) {
	const now = time.Second
	limit := field.Limit{Thin: 4, Load: 9}
	for size, fits := range map[int]bool{30: true, 800: false} {
		var path flow.Path[int]
		var loaded flow.Loaded
		path.SetWay(limit, true)
		path.Add(now, 28_000)
		for range 4 {
			path.Add(now, size)
		}
		flow.Weigh(&loaded, now, &path)
		if got := flow.Fits(&loaded, now, &path, limit, 500); got != fits {
			t.Errorf("behind four letters of %d bytes, fits is %t", size, got)
		}
	}
}

func TestAFewShortLettersDoNotCostALargeOneItsPlace(t *testing.T) {
	const now, large = 10 * time.Second, 64 << 10
	var path flow.Path[int]
	path.Sent(0, 1, 100, 0)
	path.Acked(time.Second, []uint32{1}, true, flow.Share{Lasting: 2500}, func(int) {}) // what a flood has left behind
	for _, size := range []int{141, 1196, large} {
		if wait := path.Refuse(now, size, 1000); wait > 0 {
			t.Fatalf("%d bytes are refused for %s", size, wait)
		}
		path.Add(now, size)
	}
	if path.Refuse(now, large, 1000) == 0 {
		t.Error("a second large letter is accepted")
	}
}

func TestNoSizeOfLetterPassesForLightForEver(t *testing.T) {
	const now = time.Second
	limit := field.Limit{Load: 10}
	for size := 100; size < 3000; size += 10 {
		var path flow.Path[int]
		var loaded flow.Loaded
		path.SetWay(limit, true)
		for bytes := 0; flow.Fits(&loaded, now, &path, limit, size); bytes += size {
			if bytes > 10_000 {
				t.Fatalf("%d bytes are accepted in letters of %d", bytes, size)
			}
			path.Add(now, size)
			flow.Weigh(&loaded, now, &path)
		}
	}
}

func TestWaitingFreesNoAllowanceOnAnOverloadedWay(t *testing.T) {
	var loaded flow.Loaded
	var p flow.Path[int]
	now, limit := time.Hour, field.Limit{Thin: 10, Load: 12}
	p.SetWay(limit, true)
	for flow.Fits(&loaded, now, &p, limit, 800) {
		p.Add(now, 800)
		flow.Weigh(&loaded, now, &p)
	}
	now += time.Minute
	if flow.Weigh(&loaded, now, &p); flow.Fits(&loaded, now, &p, limit, 800) {
		t.Error("a letter fits, though none has left")
	}
}

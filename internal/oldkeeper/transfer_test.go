package keeper

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

func TestProgressNamesExactlyTheFramesThatArrived(t *testing.T) {
	var a assembly
	arrived := []int{0, 1, 3, 10, 11, frameSpan + 1}
	for _, i := range append(arrived, 3, frameSpan+2) {
		a.add(frame{id: 1, index: i, count: 2 * frameSpan, data: []byte{1}})
	}
	m, err := decodeMessage(report{parcels: []progress{a.progress()}}.append((&Store{boot: 1}).header(kindReport)))
	for i := range 2 * frameSpan {
		if has := m.report.parcels[0].has(i); err != nil || has != slices.Contains(arrived, i) {
			t.Fatalf("frame %d: %v, %v", i, has, err)
		}
	}
}

func TestAStragglerDoesNotDisplaceTheNextParcel(t *testing.T) {
	r := newRig(t)
	r.a.Put("fact", make([]byte, 3*frameSize))
	r.run(20)
	straggler := r.sent[slices.IndexFunc(r.sent, func(d post.Datagram) bool { return len(d.Payload) > frameSize })]
	r.a.Put("fact", []byte("small"))
	r.run(20)
	r.a.Put("fact", make([]byte, 100*frameSize))
	for range 30 {
		r.flying = append(r.flying, straggler)
		r.run(1)
	}
	if r.a.Safe() < r.a.Ticket() {
		t.Error("the parcel is not safe")
	}
}

func TestAKeeperCannotFeignProgress(t *testing.T) {
	r := newRig(t)
	r.a.Put("fact", make([]byte, 10*frameSize))
	for !r.a.friends[0].feed.busy() {
		r.run(1)
	}
	f := r.a.friends[0]
	for i := 0; i < 100 && f.feed != nil; i++ {
		r.now += 100 * time.Millisecond
		r.a.onProgress(r.now, f, f.feed.last(), progress{have: i % 2})
		r.a.Advance(r.now)
	}
	if f.feed != nil {
		t.Error("it is still a keeper")
	}
}

func TestAParcelEndsBeforeALargeBatchButNeverBetweenTwoChangesToAKey(t *testing.T) {
	for _, c := range []struct {
		small   string // the key of the batch after the large one
		through Ticket
		keys    []string
	}{{"c", 2, []string{"a"}}, {"a", 4, []string{"a", "b"}}} {
		var l changeLog
		l.add(1, 2, "a", 100)
		l.add(2, 3, "b", fullParcel)
		l.add(3, 4, c.small, 100)
		if through, keys := l.firstPart(1); through != c.through || !slices.Equal(keys, c.keys) {
			t.Errorf("with %s last: %v through %d", c.small, keys, through)
		}
	}
}

package relay

import (
	"testing"

	"harborline.example/voltmesh/internal/wire"
)

func TestALandmarksReceiptPassesItsAnswersToLookUps(t *testing.T) {
	r, _ := testRelay()
	for range 50 {
		r.enqueue(0, 0, &Packet{Kind: Directory, From: 2, Payload: make([]byte, 165)})
	}
	r.enqueue(0, 0, &Packet{Kind: Signal, From: 2, Payload: make([]byte, 40)})
	if a, b := r.dequeue(0, 0, nil), r.dequeue(0, 0, nil); a.Kind != Signal && b.Kind != Signal {
		t.Error("it waits for more than one of them")
	}
}

// Sixteen short bodies are as many bytes as two of the long ones that ten other senders have.
func TestABacklogThatIsShedStillTakesTurnsByBytes(t *testing.T) {
	const light, others = wire.ID(100), 10
	r, _ := testRelay()
	for range 16 {
		for from := range wire.ID(others) {
			r.enqueue(0, 0, &Packet{From: 2 * from, Payload: make([]byte, 900), Old: true})
		}
		r.enqueue(0, 0, &Packet{From: light, Payload: make([]byte, 30), Old: true})
	}
	long := 0
	for short := 0; short < 16; {
		for _, p := range r.ports[0].drainBeyond(UsualQueue, UsualQueue) {
			r.enqueue(0, 0, p)
		}
		if r.dequeue(0, 0, nil).From == light {
			short++
		} else {
			long++
		}
	}
	if q := &r.ports[0]; long >= 3*others || q.ready != 16*others-long || q.bytes != q.ready*(900+overhead) {
		t.Errorf("%d long bodies went first, and %d are left with %d bytes", long, q.ready, q.bytes)
	}
}

func TestManySendersShareAShortQueueAndTakeTurnsInALongOne(t *testing.T) {
	const zealous, late = wire.ID(100), wire.ID(200)
	for bodies, inOrder := range map[int]bool{30: true, 3000: false} {
		r, _ := testRelay()
		queue := func(from wire.ID) {
			p := &Packet{From: from, To: Address{ID: 1000 + from}, Payload: make([]byte, 10)}
			r.takeCustody(0, p)
			r.enqueue(0, 0, p)
		}
		for i := range wire.ID(manyFlows) {
			queue(2 * i)
		}
		for range bodies {
			queue(zealous)
		}
		queue(late)
		ahead := 0
		for p := r.dequeue(0, 0, nil); p.From != late; p = r.dequeue(0, 0, nil) {
			ahead += p.wireSize()
		}
		if (r.Queued(0) == 0) != inOrder || r.Links.At(0).Airtime(ahead) > sharedWait*11/10 {
			t.Errorf("behind %d bodies, one waits for %d bytes and passes %d", bodies, ahead, r.Queued(0))
		}
	}
}

func TestAKeepersAnswerPassesTheReceiptsOfACrowd(t *testing.T) {
	var q queue
	for sender := range wire.ID(300) {
		q.push(&Packet{Kind: Signal, From: 10 + sender, Payload: make([]byte, 60)})
	}
	answer := &Packet{Kind: Keeping, From: 2, Payload: make([]byte, 40)}
	q.push(answer)
	for ahead := 0; ; ahead++ {
		p := q.pop(nil)
		if p == answer {
			return
		}
		if q.served(p); ahead == 1 {
			t.Fatal("it waits for more than one receipt")
		}
	}
}

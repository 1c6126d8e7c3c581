package mail

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	disk "harborline.example/voltmesh/internal/olddisk"
	"harborline.example/voltmesh/internal/post"
)

func TestBadOffersAreRefused(t *testing.T) {
	w := newWorld(t, 1, 1)
	a := w.nodes[0]
	a.offer(a, Offer{Body: []byte("first"), IdempotencyKey: "key"})
	for _, c := range []struct {
		offer Offer
		want  error
	}{
		{Offer{To: "no such name!"}, ErrBadOffer},
		{Offer{To: "n0", Body: make([]byte, MaxBody+1)}, ErrTooLarge},
		{Offer{To: "n0", Deadline: MinDeadline - 1}, ErrBadOffer},
		{Offer{To: "n0", Deadline: MaxDeadline + 1}, ErrBadOffer},
		{Offer{To: "n0", IdempotencyKey: strings.Repeat("k", MaxIdempotencyKey+1)}, ErrBadOffer},
		{Offer{To: "n0", Body: []byte("second"), IdempotencyKey: "key"}, ErrKeyReused},
	} {
		m := &sending{Offer: c.offer, from: a}
		if m.try(); !errors.Is(m.err, c.want) {
			t.Errorf("got %v, want %v", m.err, c.want)
		}
	}
}

func TestRepeatsDuringTheSyncGetTheSameID(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	offer := Offer{Body: []byte("once"), IdempotencyKey: "key"}
	first, second := w.nodes[0].offer(w.nodes[1], offer), w.nodes[0].offer(w.nodes[1], offer)
	if second.answered {
		t.Fatal("the repeat was answered before the message was on disk")
	}
	w.run(time.Second)
	if first.expect("delivered", 1); second.ID != first.ID || len(w.nodes[1].read) != 1 {
		t.Errorf("ids %s and %s", first.ID, second.ID)
	}
}

func TestForeignCursorsAndIDsAreRefused(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, b := w.nodes[0], w.nodes[1]
	m := a.mail(b, "hello", time.Hour)
	w.run(time.Second)
	for _, cursor := range []string{"?", "AAAA", b.inboxCursor, a.outcomeCursor} {
		if _, _, err := a.box.Inbox(cursor, 1); !errors.Is(err, ErrBadCursor) {
			t.Errorf("cursor %q gave %v", cursor, err)
		}
	}
	for _, id := range []string{"", m.ID, "n1" + m.ID[2:], "n1.0.0"} {
		if _, err := b.box.Sent(id); !errors.Is(err, ErrNoSuchID) {
			t.Errorf("id %q gave %v", id, err)
		}
	}
}

func TestCursorsStayShortOverManyBoots(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, b := w.nodes[0], w.nodes[1]
	a.hoarding = true
	var all []*sending
	for i := range 3 * maxCursorMarks {
		all = append(all, b.mail(a, fmt.Sprint(i), time.Hour), a.mail(b, fmt.Sprint(i), time.Hour))
		w.run(2 * time.Second)
		a.restart(100*ms, func() {})
		w.run(time.Second)
	}
	for _, m := range all {
		if m.expect("delivered", 1); len(m.from.outcomes[m.ID]) != 1 {
			t.Fatalf("%s has outcomes %v", m.ID, m.from.outcomes[m.ID])
		}
	}
	a.do(func() { a.box.Ack(w.now, a.inboxCursor, func(error) {}) })
	if w.run(time.Second); len(a.inboxCursor) > 500 || a.box.Status().Unread != 0 {
		t.Errorf("the cursor has %d characters, and %d messages are left", len(a.inboxCursor), a.box.Status().Unread)
	}
}

func TestAFullInboxPushesBack(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, b := w.nodes[0], w.nodes[1]
	b.away = true
	b.box.inboxBytes += maxInboxBytes - 1000 // as if it held that much
	var accepted []*sending
	var busy *Busy
	for busy == nil && len(accepted) < 1000 {
		if m := a.mail(b, fmt.Sprint(len(accepted)), time.Hour); !errors.As(m.err, &busy) {
			accepted = append(accepted, m)
		}
		w.run(100 * ms)
	}
	if busy == nil || busy.RetryAfter <= 0 || b.box.Status().Unread > 10 || b.box.Status().InboxUsed != 1 {
		t.Fatalf("%v, with %d unread", busy, b.box.Status().Unread)
	}
	accepted[len(accepted)-1].expect("pending", 0)
	b.comeBack()
	w.run(time.Minute)
	for _, m := range accepted {
		m.expect("delivered", 1)
	}
}

func TestACongestedPathRefusesAFlood(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, c := w.nodes[0], w.nodes[2]
	// A bottleneck that passes 20 pieces a second, and marks those that wait.
	var free, longest time.Duration
	w.filter = func(_, to *station, d *post.Datagram) bool {
		if d.Class == post.Body {
			free = max(free, w.now) + 50*ms
			longest, d.Congested = max(longest, free-w.now), free-w.now > 200*ms
			to.receiveAfter(free-w.now, *d)
		}
		return d.Class != post.Body
	}
	refused := 0
	for range 12_000 {
		var busy *Busy
		if errors.As(a.mail(c, "flood", time.Hour).err, &busy) {
			refused++
		}
		w.run(5 * ms)
	}
	if pending := a.box.Status().Pending; len(c.read) < 1100 || pending > 200 || refused < 10_000 || longest > 2*time.Second {
		t.Errorf("%d arrived, %d pending, %d refused, and the queue reached %v", len(c.read), pending, refused, longest)
	}
}

func TestMailThatAnOutageStrandedCausesNoRefusal(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, c := w.nodes[0], w.nodes[2]
	w.setCut(1, 2, true)
	// The way back passes 10 pieces a second, and marks them all.
	var free time.Duration
	w.filter = func(_, to *station, d *post.Datagram) bool {
		if d.Class == post.Body {
			free, d.Congested = max(free, w.now)+100*ms, true
			to.receiveAfter(free-w.now, *d)
		}
		return d.Class != post.Body
	}
	const offers = 200
	for i := range offers {
		if i == offers/2 {
			w.setCut(1, 2, false)
		}
		if err := a.mail(c, "ordinary", time.Hour).err; err != nil {
			t.Fatalf("offer %d: %v", i, err)
		}
		w.run(500 * ms)
	}
	if w.run(5 * time.Second); len(c.read) != offers {
		t.Errorf("%d of %d arrived", len(c.read), offers)
	}
}

func TestReassemblyIsBounded(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, b := w.nodes[0], w.nodes[1]
	for sender := range 200 {
		for number := range uint64(10) {
			q := request{stream: 2, era: allEras, piece: &piece{number + 1, number, 1, MaxBody, 0, make([]byte, pieceSize)}}
			b.do(func() {
				b.box.Receive(w.now, post.Datagram{From: identity.Name(fmt.Sprint("s", sender)), Payload: q.encode()})
			})
		}
	}
	if held := b.box.heldPieces; held == 0 || held > maxHeld {
		t.Errorf("%d pieces are reserved", held)
	}
	small := a.mail(b, "small", time.Hour)
	w.run(time.Second)
	small.expect("delivered", 1)
	large := a.mail(b, strings.Repeat("x", MaxBody), time.Hour)
	w.run(heldPatience + 10*time.Second)
	if large.expect("delivered", 1); b.box.heldPieces != 0 {
		t.Errorf("%d pieces are still reserved", b.box.heldPieces)
	}
}

func TestOldOutcomesAreForgotten(t *testing.T) {
	w := newWorld(t, 1, 1)
	a := w.nodes[0]
	var all []*sending
	for len(all) < maxEvents+1000 {
		all = append(all, a.offer(a, Offer{IdempotencyKey: fmt.Sprint(len(all))}))
		if len(all)%100 == 0 {
			w.run(50 * ms)
			a.read, a.outcomes = nil, nil
		}
	}
	w.run(time.Second)
	count := func(prefix string) (n int) {
		for range a.Scan(prefix, "") {
			n++
		}
		return n
	}
	if keys, kept := count(repeatKeys), count(resultKeys); keys < maxEvents || keys > maxEvents+256 || kept > maxKeptResults+256 {
		t.Errorf("%d keys and %d results for the keepers", keys, kept)
	}
	if _, err := a.box.Sent(all[0].ID); !errors.Is(err, ErrNoSuchID) {
		t.Errorf("the oldest gives %v", err)
	}
	all[1000].expect("delivered", 0)
}

func TestANewerStoreIsRefused(t *testing.T) {
	a := newWorld(t, 1, 1).nodes[0]
	a.kill()
	a.Memory.Commit([]disk.Change{{Key: "kv", Value: []byte{2}}})
	a.Complete()
	if _, err := New(0, Config{Self: a.self}, a, a); err == nil {
		t.Error("a store of a later format was opened")
	}
}

func TestAForgottenPeerReusesNoNumber(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a, b := w.nodes[0], w.nodes[1]
	for i := range maxIdlePeers + 500 {
		a.mail(&station{name: identity.Name(fmt.Sprint("nobody-", i))}, "", time.Second)
		w.run(ms)
	}
	w.run(3 * time.Second)
	for i := range 3 {
		m := a.mail(b, fmt.Sprint(i), time.Hour)
		w.run(time.Second)
		m.expect("delivered", 1)
	}
	if len(a.box.peers) > maxIdlePeers {
		t.Errorf("%d peers are remembered", len(a.box.peers))
	}
}

func TestAcknowledgedMailIsFreedWhileTheKeepersAreBehind(t *testing.T) {
	w := newWorld(t, 1, 2, line(2)...)
	a := w.nodes[0]
	a.hoarding = true
	w.nodes[1].mail(a, "read", time.Hour)
	w.run(time.Second)
	w.filter = func(from, _ *station, d *post.Datagram) bool { return from != a || !isParcel(d) }
	for range 3 {
		a.mail(w.nodes[1], string(make([]byte, MaxBody)), time.Hour)
	}
	w.run(100 * ms)
	a.do(func() { a.box.Ack(w.now, a.inboxCursor, func(error) {}) })
	if unread, backlog := a.box.Status().Unread, a.box.store.Backlog(); unread != 0 || backlog < choreBacklog {
		t.Errorf("%d messages are unread, with a backlog of %d bytes", unread, backlog)
	}
}

func TestTheQuotaGrowsWithTheFastestLinks(t *testing.T) {
	for _, kbitPerS := range []int{2_500_000, 50_000_000, 1_000_000_000} {
		w := newWorld(t, 1, 3, line(3)...)
		a, to := w.nodes[0], w.nodes[2]
		a.box.SetSlowestLink(kbitPerS)
		to.kill()
		for i := range 50 {
			m := a.offer(to, Offer{Body: make([]byte, 20_000)})
			if w.run(time.Second); m.err != nil {
				t.Fatalf("offer %d at %d kbit/s: %v", i, kbitPerS, m.err)
			}
		}
	}
}

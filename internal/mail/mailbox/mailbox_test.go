package mailbox

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

func number(place uint64) mark.Ticket { return mark.Ticket{Mark: mark.Mark{Place: place, Boot: 1}} }

// One letter that stays unsettled keeps the verdicts on all later ones, however many their sender has forgotten.
func TestASenderThatReachedTheLimitOfVerdictsGoesOnOnceItHasSettled(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const limit = 400_000
	r := newRig(t)
	ask := func(q letter.Request) {
		r.own.box.Receive(r.now, post.Datagram{From: "far", Payload: encodeRequest(q)})
		r.run(time.Millisecond)
		r.sent, r.carried = nil, 0
	}
	for place := uint64(1); place <= limit; {
		q := letter.Request{Oldest: number(1).Mark}
		for ; len(q.Items) < 100; place++ {
			q.Items = append(q.Items, letter.Item{Ask: letter.Cancel, Number: number(place)})
		}
		ask(q)
	}
	next := []letter.Item{{Ask: letter.Take, Number: number(limit + 1)}}
	ask(letter.Request{Oldest: number(1).Mark, Items: next})
	before := r.unread()
	ask(letter.Request{Oldest: number(limit + 1).Mark, Items: next})
	r.run(2 * time.Second)
	if before != 0 || r.unread() != 1 {
		t.Errorf("%d letters were taken at the limit, and %d once all before were settled", before, r.unread())
	}
}

func withShare(t *testing.T, bytes int64) *rig {
	r := newRig(t)
	r.limit = bytes + disk.FullReserve/2 // which counts the spare room too
	r.pal.boot(r.pal.Memory, disk.Origin{})
	r.run(time.Second)
	return r
}

// fill makes small offers until one is refused.
func (r *rig) fill(to identity.Name) {
	var refusal error
	for i := 0; refusal == nil; i++ {
		r.own.box.Send(r.now, mail.Offer{To: to, IdempotencyKey: strconv.Itoa(i), Deadline: time.Hour}, func(_ mail.Accepted, err error) { refusal = err })
		if i%100 == 0 {
			r.run(0)
		}
	}
}

func (r *rig) wantRoom() {
	r.t.Helper()
	if s := r.own.box.Status(r.now); s.DiskFull || !s.Covered {
		r.t.Errorf("%+v", s)
	}
}

func TestMailToAMistypedNameGivesASmallShareBack(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := withShare(t, 5<<20)
	r.fill("nobody")
	r.now += time.Hour // a pause, so that all fail together
	r.run(time.Minute)
	r.wantRoom()
}

func TestAcknowledgingOneByOneEmptiesAFullShare(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := withShare(t, 32<<20)
	r.fill("own")
	for range 100_000 {
		_, cursor, _ := r.own.box.Inbox(r.now, "", 1)
		r.own.box.Ack(r.now, cursor, func(error) {})
		r.run(0)
	}
	for r.unread() > 0 {
		_, cursor, _ := r.own.box.Inbox(r.now, "", 1000)
		r.own.box.Ack(r.now, cursor, func(error) {})
		r.run(0)
	}
	r.run(time.Minute)
	r.wantRoom()
}

func TestANodeThatStartsCutOffAcceptsMoreThanItsShareAndHasCopiesOnceThatFits(t *testing.T) {
	t.Parallel()
	r := withShare(t, 4<<20)
	r.cut = true
	r.own.boot(r.own.Memory, disk.Origin{})
	r.run(time.Minute)
	for range 200 {
		r.own.offer("own", mail.MaxBody, time.Hour)
		r.run(time.Second)
	}
	if r.unread() != 200 {
		t.Errorf("it accepted %d", r.unread())
	}
	r.cut = false
	r.own.boot(r.own.Memory, disk.Origin{})
	r.run(time.Minute)
	_, cursor, _ := r.own.box.Inbox(r.now, "", 60)
	for r.unread() > 20 {
		r.own.box.Ack(r.now, cursor, func(error) {})
		r.run(time.Second)
		_, cursor, _ = r.own.box.Inbox(r.now, "", 60)
	}
	r.run(time.Minute)
	r.wantRoom()
}

func TestWhatIsRememberedOfSettledMailLeavesRoomInASmallShare(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := withShare(t, 4<<20)
	for i := range 60_000 {
		r.own.box.Send(r.now, mail.Offer{To: "own", IdempotencyKey: strconv.Itoa(i)}, func(_ mail.Accepted, err error) {
			if err != nil {
				t.Fatalf("offer %d: %v", i, err)
			}
		})
		if i%100 == 0 {
			_, cursor, _ := r.own.box.Inbox(r.now, "", 1000)
			r.own.box.Ack(r.now, cursor, func(error) {})
			r.run(time.Millisecond)
		}
	}
}

// The steps of a fuzzed story. Each has a byte and a string.
const (
	stepWait    = iota
	stepOffer   // to the friend, the stranger or itself; from the friend
	stepRead    // and acknowledge
	stepRestart // perhaps with an empty disk
	stepMadeUp  // a datagram of that class
	stepChanged // one that was sent before, counting back, with the string added to its bytes
	steps
)

func step(kind, n byte, b []byte) []byte { return wire.AppendBytes([]byte{kind, n}, b) }

// play gives a running box the datagrams of one liar, among ordinary events.
func (r *rig) play(liar identity.Name, story []byte) {
	const mostSteps = 64
	reader := wire.NewReader(story)
	for range mostSteps {
		kind, n, b := reader.Byte()%steps, int(reader.Byte()), slices.Clone(reader.Bytes(post.MaxPayload))
		if reader.Err() != nil {
			return
		}
		switch kind {
		case stepWait:
			r.run(time.Duration(n) * 100 * time.Millisecond)
		case stepOffer:
			from, to := [...]*desk{r.own, r.own, r.own, r.pal}[n%4], [...]identity.Name{"pal", "far", "own", "own"}[n%4]
			from.offer(to, len(b)*len(b)%5000, time.Duration(1+n/4)*time.Second)
		case stepRead:
			r.own.box.Outcomes(r.now, "", 1+n)
			r.own.box.Outbox(r.now, "", 1+n)
			_, cursor, _ := r.own.box.Inbox(r.now, "", 1+n)
			r.own.box.Ack(r.now, cursor, func(error) {})
		case stepRestart:
			if n%2 == 0 {
				r.own.boot(r.own.Clone(), disk.Origin{})
			} else {
				r.own.boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
			}
		case stepMadeUp:
			r.own.give(post.Datagram{From: liar, Class: post.Class(n) % post.Urgent, Hops: 1, Payload: b})
		case stepChanged:
			d := r.sent[len(r.sent)-1-n%len(r.sent)].Datagram
			d.From, d.Payload = liar, append(slices.Clone(d.Payload), make([]byte, max(0, len(b)-len(d.Payload)))...)
			for i := range b {
				d.Payload[i] += b[i]
			}
			r.own.give(d)
		}
		r.run(0)
	}
}

func addStories(f *testing.F) {
	request := encodeRequest(letter.Request{Items: []letter.Item{
		{Ask: letter.Take, Number: number(1), Size: 1, Piece: []byte{1}},
		{Ask: letter.Take, Number: number(2), Previous: number(1).Mark, Size: letter.PieceSize + 1, Index: 1, Piece: []byte{1}},
		{Ask: letter.Cancel, Number: number(3), Tag: letter.Tag{1}},
		{Ask: letter.Query, Number: number(4)},
	}})
	offers := slices.Concat(step(stepOffer, 0, nil), step(stepOffer, 1, make([]byte, 40)), step(stepOffer, 41, nil), step(stepOffer, 2, nil), step(stepOffer, 3, nil))
	later := slices.Concat(step(stepWait, 30, nil), step(stepRead, 0, nil), step(stepRestart, 0, nil))
	f.Add(slices.Concat(offers, step(stepMadeUp, 0, request), later))
	// Each field at its decoder's limit, and a pause between the pieces, in which an age grows.
	highest := mark.Ticket{Mark: mark.Mark{Term: mark.FirstTerm(1) - 1, Place: mark.MaxPlace - 1, Boot: math.MaxUint32}, MAC: math.MaxUint32}
	edge := letter.Item{Number: highest, Tag: letter.Tag{1}, Urgent: true, Age: 100 * 365 * 24 * time.Hour, Size: letter.PieceSize + 1, Piece: make([]byte, letter.PieceSize)}
	first := encodeRequest(letter.Request{Oldest: highest.Mark, Items: []letter.Item{edge}})
	edge.Index, edge.Piece = 1, []byte{1}
	second := encodeRequest(letter.Request{Oldest: highest.Mark, Items: []letter.Item{edge}})
	f.Add(slices.Concat(step(stepMadeUp, 0, first), step(stepWait, 10, nil), step(stepMadeUp, 0, second)))
	for back := range byte(12) {
		f.Add(slices.Concat(offers, step(stepRestart, back, nil), step(stepChanged, back, make([]byte, 24)), later))
	}
	// Answers about the letters that the box has just sent, whose numbers are the same in each run.
	r := newRig(&testing.T{})
	r.play("far", offers)
	var here letter.Answer
	for _, p := range r.sent {
		if q, err := letter.ParseRequest(p.Payload); err == nil && p.to == "far" {
			here.Acks = append(here.Acks, q.Serial)
		}
	}
	answer := step(stepMadeUp, 1, here.AppendHead(nil))
	r.play("far", answer)
	offers = append(offers, answer...)
	for verdict := letter.Taken; verdict <= letter.Missing; verdict++ {
		a := letter.Answer{Era: mark.Term(verdict / letter.OtherEra), EraAge: time.Hour}
		var numbers []mark.Mark
		for _, p := range r.sent {
			if q, err := letter.ParseRequest(p.Payload); err == nil && p.From == "own" && len(q.Items) > 0 && p.Class == post.Body {
				a.Acks, numbers = append(a.Acks, q.Serial), append(numbers, q.Items[0].Number.Mark)
			}
		}
		answer, near := a.AppendHead(nil), mark.Mark{}
		for _, n := range numbers {
			answer, near = letter.AppendReport(answer, letter.Report{Number: n, Verdict: verdict}, near), n
		}
		f.Add(slices.Concat(offers, step(stepMadeUp, 1, answer), later))
	}
}

// A friend can stop the node's mail, but not make it panic or spin.
func FuzzDatagramsOfAFriend(f *testing.F) {
	addStories(f)
	f.Fuzz(func(t *testing.T, story []byte) {
		r := newRig(t)
		r.play("pal", story)
		r.run(10 * time.Second)
	})
}

// A stranger cannot even do that, and whatever it has made the node store can be read back.
func FuzzDatagramsOfAStranger(f *testing.F) {
	addStories(f)
	f.Fuzz(func(t *testing.T, story []byte) {
		r := newRig(t)
		r.play("far", story)
		r.run(10 * time.Second)
		before := r.unread()
		r.pal.offer("own", 0, time.Minute)
		r.run(10 * time.Second)
		if r.unread() != before+1 {
			t.Fatalf("a friend's letter did not arrive: %+v", r.own.box.Status(r.now))
		}
		r.run(2 * time.Minute) // past every deadline
		shown := r.lists()
		r.own.boot(r.own.Clone(), disk.Origin{})
		r.run(10 * time.Second)
		if again := r.lists(); again != shown {
			t.Fatalf("before a restart:\n%s\nafter it:\n%s", shown, again)
		}
	})
}

// lists prints all that the box shows of what it has stored.
func (r *rig) lists() string {
	messages, _, inboxErr := r.own.box.Inbox(r.now, "", 1000)
	outcomes, _, outcomesErr := r.own.box.Outcomes(r.now, "", 1000)
	if inboxErr != nil || outcomesErr != nil || len(messages) != r.unread() {
		r.t.Fatalf("%d of %d messages can be read: %v, %v", len(messages), r.unread(), inboxErr, outcomesErr)
	}
	for i, m := range messages {
		if m.Age > 10*mail.MaxDeadline+r.now {
			r.t.Fatalf("a message is %s old", m.Age)
		}
		messages[i].Age = 0
	}
	return fmt.Sprint(messages, outcomes)
}

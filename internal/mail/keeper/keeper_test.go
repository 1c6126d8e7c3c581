package keeper

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/stream"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// A desk is a keeper with one owner, whose part the test plays.
type desk struct {
	*testing.T
	disk.Memory
	keeper  *Keeper
	writing bool
	behind  bool // the owner is
	format  byte // the owner's
	frames  []Frame
	others  uint64 // datagrams that were given later than the frames, and have not gone
}

func (d *desk) Send(_ time.Duration, _ identity.Name, _ post.Class, payload []byte) {
	f, err := ParseFrame(payload)
	if err != nil || len(payload) > post.MaxPayload {
		d.Fatal(len(payload), err)
	}
	d.frames = append(d.frames, f)
}

func (d *desk) Carried(identity.Name) (given, gone uint64) {
	return uint64(len(d.frames)) + d.others, uint64(len(d.frames))
}

func (d *desk) Commit(log string, w disk.Write) {
	d.writing = true
	d.Memory.Commit(log, w)
}

func (d *desk) boot(epoch uint64) *desk {
	d.keeper = New(Config{Friends: []identity.Name{"owner"}, Limit: 1 << 20, Random: identity.Seed{byte(len(d.frames))}}, d, d)
	d.keeper.SetEpoch(epoch, 1)
	return d
}

func (d *desk) give(f Frame) {
	d.keeper.Receive(0, "owner", post.Keeping, &f)
	d.keeper.Advance(0)
}

func (d *desk) sync() {
	for d.writing {
		d.writing = false
		d.Complete("owner")
		d.keeper.Synced("owner", nil)
		d.keeper.Advance(0)
	}
}

type visit struct {
	*desk
	token  uint32
	stream stream.Stream
	answer Message
}

func (d *desk) ask() *visit {
	question := uint64(len(d.frames))
	d.give(Frame{Kind: Ask, Question: question, Behind: d.behind, Format: d.format})
	d.sync()
	f := d.frames[len(d.frames)-1]
	v := &visit{desk: d, token: f.Token}
	for _, f := range d.frames[question:] {
		if f.Token == v.token {
			v.stream.Receive(0, f.Segment)
		}
	}
	encoded, _, _ := v.stream.Read()
	v.answer, _ = ParseMessage(encoded)
	if f.Question != question || v.answer.Verb != Answer {
		d.Fatalf("the question was answered with %+v", f)
	}
	return v
}

func (v *visit) tell(messages ...Message) *visit {
	for _, m := range messages {
		v.stream.Write(m.Encode())
	}
	for v.stream.Due() == 0 {
		segment := v.stream.Next()
		v.give(Frame{Kind: Put, Token: v.token, Segment: segment})
		v.stream.Receive(0, stream.Segment{Ack: segment.Offset + uint64(len(segment.Data))})
	}
	return v
}

func run(first, last uint64) mark.Run {
	return mark.Run{Mark: mark.Mark{Place: first, Boot: 1}, Last: last}
}

func batch(first, last uint64) Message {
	return Message{Verb: Batch, Run: run(first, last), Sealed: []byte("sealed")}
}

func (v *visit) want(highest uint64, runs ...mark.Run) {
	v.Helper()
	if v.answer.Highest.Place != highest || !slices.EqualFunc(v.answer.Held, runs, func(h Holding, r mark.Run) bool { return h.Run == r }) {
		v.Fatalf("the answer has %v and %v, not %d and %v", v.answer.Highest, v.answer.Held, highest, runs)
	}
}

func TestOnlyTheLatestTokenCounts(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	old := d.ask().tell(batch(1, 2)) // its write is in flight as the next question comes
	d.ask().want(2, run(1, 2))
	old.tell(batch(3, 3), Message{Verb: Drop, Floor: run(3, 3).Mark})
	if kind := d.frames[len(d.frames)-1].Kind; kind != Stale {
		t.Errorf("an old token got a frame of kind %#x", kind)
	}
	d.ask().want(2, run(1, 2))
}

func TestAShelfKeepsItsHighestMarkAndTakesADroppedBatchAgain(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	v := d.ask().tell(batch(1, 2), batch(5, 6))
	d.sync()
	v.tell(Message{Verb: Drop, Floor: run(9, 9).Mark}).sync()
	if first, next := d.Span("owner"); next-first != 1 {
		t.Errorf("%d records are left", next-first)
	}
	v = d.boot(0).ask()
	v.want(6)
	v.tell(batch(1, 2)).sync()
	d.boot(0).ask().want(6, run(1, 2))
}

func TestAKeeperAdmitsALossUntilItIsRefilledInItsEpoch(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	v := d.ask()
	v.tell(Message{Verb: Refill}).sync()
	if same, other := d.boot(0).ask().answer.Whole, d.boot(1).ask().answer.Whole; v.answer.Whole || !same || other {
		t.Errorf("whole at first: %t; after a restart: %t; after a loss: %t", v.answer.Whole, same, other)
	}
}

func TestABatchNeedsItsTermAndRoom(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	later := batch(1, 1)
	later.Run.Term = 5
	d.ask().tell(later).sync()
	d.ask().want(0)
	d.SetFree(-disk.FullReserve / 2)
	d.ask().tell(batch(1, 1)).sync()
	d.ask().want(0)
	d.SetFree(1 << 30)
	d.ask().tell(Message{Verb: Term, State: State{Term: 5}}, later).sync()
	d.ask().want(1, later.Run)
}

func TestNoOwnerTakesMuchMoreOfTheDiskThanItHolds(t *testing.T) {
	large := func(place uint64) Message {
		return Message{Verb: Batch, Run: run(place, place), Sealed: make([]byte, 5000)}
	}
	for name, waste := range map[string]func(i uint64) []Message{
		"labels": func(uint64) []Message {
			return []Message{{Verb: Friends, State: State{Friends: string(make([]byte, 5000))}}}
		},
		"repeats": func(uint64) []Message { return []Message{large(9000)} },
		"drops":   func(i uint64) []Message { return []Message{large(i), {Verb: Drop, Floor: run(i+1, i+1).Mark}} },
	} {
		d := (&desk{T: t}).boot(0)
		v := d.ask().tell(Message{Verb: Refill}, batch(8999, 8999), large(9000)) // these stay at the front of the log
		for i := range uint64(1000) {
			v.tell(waste(1 + i)...).sync()
		}
		if used := d.Room().Used; used > 200_000 {
			t.Errorf("%s have taken %d bytes", name, used)
		}
		v = d.boot(0).ask()
		v.want(9000, run(8999, 9000))
		if !v.answer.Whole {
			t.Errorf("%s have cost the label", name)
		}
	}
}

func TestBatchesThatComeInAnyOrderAreListedAndFetched(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	v, other := d.ask(), batch(3, 4)
	other.Run.Boot = 2 // of another branch
	v.tell(batch(7, 8), batch(3, 4), other).sync()
	v.tell(batch(9, 9), batch(1, 2), batch(3, 4), batch(5, 6), batch(1, 2)).sync()
	for range 2 {
		v = d.ask()
		v.want(9, run(1, 9), other.Run)
		before := len(d.frames)
		v.tell(Message{Verb: Fetch, Run: run(3, 8)})
		for _, f := range d.frames[before:] {
			v.stream.Receive(0, f.Segment)
		}
		for _, want := range [][]byte{new(batch(3, 4)).Encode(), new(batch(5, 6)).Encode(), new(batch(7, 8)).Encode(), nil} {
			if got, _, _ := v.stream.Read(); !slices.Equal(got, want) {
				t.Errorf("%x came in place of %x", got, want)
			}
		}
		d.boot(0)
	}
}

func TestAShelfWithFewBatchesHasAllOfItsShare(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.keeper.limit = DefaultLimit
	d.ask()
	if f := d.frames[len(d.frames)-1]; f.Room+f.Spare != DefaultLimit {
		t.Error(f.Room, f.Spare)
	}
}

func TestAnAnswerListsItsBatchesInOrder(t *testing.T) {
	if _, err := ParseMessage((&Message{Verb: Answer, Held: []Holding{{run(3, 3), 1}, {run(1, 1), 1}}}).Encode()); err == nil {
		t.Error("an owner would take quadratic time to sort them")
	}
}

func TestTheLargestFrameFits(t *testing.T) {
	const far = 1 << 55
	f := Frame{Kind: Greet, Stored: far, Room: far, Spare: disk.FullReserve, Segment: stream.Segment{Ack: far, Offset: far, Data: make([]byte, stream.Fragment)}}
	if size := len(f.Encode()); size > post.MaxPayload {
		t.Error(size)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add((&Frame{Kind: Greet, Room: 4096, Segment: stream.Segment{Data: []byte{1}}}).Encode())
	f.Add((&Message{Verb: Answer, Held: []Holding{{run(1, 4), 90}}, Sealed: []byte{1}, Seconds: 7, Intact: true, Unsynced: []Holding{{run(5, 5), 9}}}).Encode())
	f.Add(new(batch(3, 4)).Encode())
	f.Add((&Message{Verb: Escort, After: 9, Sealed: []byte{1}}).Encode())
	f.Add((&Message{Verb: Piece, Sealed: []byte{1}}).Encode())
	f.Add((&label{refilled: true}).encode())
	f.Add((&Frame{Kind: Synced, Stored: 300}).Encode())
	f.Add(Gate{7, 300}.Before([]byte{1}))
	f.Add(slices.Concat(wire.AppendBytes(nil, new(batch(3, 4)).Encode()), wire.AppendBytes(nil, new(batch(5, 5)).EncodeAfter(run(3, 4).Mark))))
	f.Fuzz(func(t *testing.T, b []byte) {
		if gate, request, ok := CutGate(b); ok {
			if again, rest, ok := CutGate(gate.Before(request)); !ok || again != gate || !slices.Equal(rest, request) {
				t.Fatal(gate, again, ok)
			}
		}
		if frame, err := ParseFrame(b); err == nil {
			if again, err := ParseFrame(frame.Encode()); err != nil || !reflect.DeepEqual(again, frame) {
				t.Fatal(frame, again, err)
			}
		}
		if m, err := ParseMessage(b); err == nil {
			if again, err := ParseMessage(m.Encode()); err != nil || !reflect.DeepEqual(again, m) {
				t.Fatal(m, again, err)
			}
		}
		if l, err := parseLabel(b); err == nil {
			if again, err := parseLabel(l.encode()); err != nil || !reflect.DeepEqual(again, l) {
				t.Fatal(l, again, err)
			}
		}
		d := (&desk{T: t}).boot(0)
		v := d.ask()
		v.give(Frame{Kind: Put, Token: v.token, Segment: stream.Segment{Data: b}})
		d.sync()
	})
}

func TestAnAnswerIsRepeatedThoughTheLinkHasLaterDatagrams(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.ask()
	sent := len(d.frames)
	d.others = 1
	if d.keeper.Advance(resendAfter); len(d.frames) == sent {
		t.Error("the answer was not repeated")
	}
}

func TestARepeatedQuestionIsAnsweredAgainOnlyUntilItsTokenIsUsed(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.ask().tell(batch(1, 2)).sync()
	repeat := Frame{Kind: Ask, Question: uint64(len(d.frames))}
	answered := func() bool {
		before := len(d.frames)
		d.give(repeat)
		return len(d.frames) > before
	}
	v := d.ask()
	if !answered() {
		t.Error("an answer that may be lost did not go again")
	}
	if v.tell(Message{Verb: Fetch, Run: run(1, 2)}); answered() {
		t.Error("a late repeat had the fetched batches sent twice")
	}
}

// A half-open owner goes on sending copies while it fetches.
func TestALostPartOfAFetchGoesAgainThoughItsOwnerKeepsWriting(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.ask().tell(batch(1, 2)).sync()
	v := d.ask().tell(Message{Verb: Fetch, Run: run(1, 2)})
	lost := len(d.frames)
	for i := range uint64(4) {
		now, copied := time.Duration(i+1)*resendAfter/2, batch(3+i, 3+i)
		v.stream.Write(copied.Encode())
		d.keeper.Receive(now, "owner", post.Keeping, &Frame{Kind: Put, Token: v.token, Segment: v.stream.Next()})
		d.keeper.Advance(now)
	}
	if !slices.ContainsFunc(d.frames[lost:], func(f Frame) bool { return len(f.Segment.Data) > 0 }) {
		t.Error("the batch was not sent again")
	}
}

package copies

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/stream"
)

const ms = time.Millisecond

// A script plays the friends of a copier or a catch-up. Their names are single letters, and each batch has one place.
type script struct {
	*testing.T
	now time.Duration
	roster
}

// befriend adds a friend whose link is up, and that has answered.
func (s *script) befriend(name identity.Name, roundTrip time.Duration, kbitPerS int) *friend {
	f := s.add(s.now, name)
	f.restart(s.now, 0)
	f.speed = speed{up: true, roundTrip: roundTrip, kbitPerS: kbitPerS, rated: true}
	f.met, f.answered, f.whole, f.room, f.spare = true, true, true, 1<<30, 1<<20
	return f
}

func place(n int) mark.Mark { return mark.Mark{Place: uint64(n), Boot: 1} }

// want compares requests with a list such as "a:1 b:safe2".
func (s *script) want(requests []*request, want string) {
	s.Helper()
	var got []string
	for _, r := range requests {
		got = append(got, string(r.to.name)+":"+map[keeper.Verb]string{
			keeper.Batch: fmt.Sprint(r.Run.Place), keeper.Fetch: fmt.Sprint("fetch", r.Run.Place), keeper.Term: "term", keeper.Drop: "drop",
			keeper.Mark: fmt.Sprint("safe", r.Safe.Place), keeper.Refill: fmt.Sprint("refill", r.Safe.Place), keeper.Friends: "friends",
		}[r.Verb])
	}
	if got := strings.Join(got, " "); got != want {
		s.Fatalf("at %s the requests are %q, not %q", s.now, got, want)
	}
}

// sync has friends store all that they were asked.
func (s *script) sync(c *Copier, friends ...*friend) {
	for _, f := range friends {
		done, roomier := f.receive(s.now, &keeper.Frame{Room: f.room - int64(f.unstored), Spare: f.spare})
		for _, r := range done {
			c.stored(r)
		}
		if roomier {
			c.rescan()
		}
	}
}

type copyScript struct {
	script
	batch.Row
	Copier
}

func newCopyScript(t *testing.T) *copyScript {
	s := &copyScript{script: script{T: t}}
	s.Copier = Copier{row: &s.Row, roster: &s.script.roster, term: &past.Term{}, boot: 1}
	return s
}

func (s *copyScript) write(size int) *batch.Batch {
	s.Head = place(int(s.Head.Place) + 1)
	b := &batch.Batch{Run: mark.Run{Mark: s.Head, Last: s.Head.Place}, Size: size, At: s.now}
	s.Batches, s.Places[batch.Durable], s.Needed = append(s.Batches, b), b.Last, b.Last
	return b
}

// step lets time pass, and checks what the copier then asks.
func (s *copyScript) step(d time.Duration, want string) {
	s.Helper()
	if s.now += d; s.watch(s.now) {
		s.recount()
	}
	s.raise(s.now)
	s.want(s.plan(s.now), want)
}

func (s *copyScript) syncs(friends ...*friend) { s.sync(&s.Copier, friends...) }

func (s *copyScript) levels(safe, kept, confirmed uint64) {
	s.Helper()
	if got := [...]uint64{s.Places[batch.Safe], s.Places[batch.Kept], s.Places[batch.Confirmed]}; got != [...]uint64{safe, kept, confirmed} {
		s.Fatalf("at %s Safe, Kept and Confirmed are %v", s.now, got)
	}
}

func TestABatchGoesToTheTwoSoonestFriendsAndIsSafeInOrder(t *testing.T) {
	s := newCopyScript(t)
	a, b, c := s.befriend("a", 10*ms, 1000), s.befriend("b", 20*ms, 1000), s.befriend("c", 50*ms, 1000)
	s.write(5000)
	s.step(0, "a:1 b:1")
	s.write(100)
	s.step(0, "c:2 a:2") // the others' links are busy
	s.syncs(c)
	s.step(0, "")
	s.levels(0, 0, 0)
	s.syncs(a)
	s.step(0, "")
	s.levels(2, 0, 0)
	s.syncs(b)
	s.step(0, "")
	s.levels(2, 2, 2)
}

func TestALateCopyGoesToAnotherFriendOnceThatWouldBeMuchSooner(t *testing.T) {
	s := newCopyScript(t)
	a, _, c := s.befriend("a", 10*ms, 1000), s.befriend("b", 20*ms, 1000), s.befriend("c", 80*ms, 1000)
	s.write(100)
	s.step(0, "a:1 b:1")
	s.syncs(a)
	if s.step(10*ms, ""); s.lateAt != 11*ms+margin {
		t.Fatalf("it would look again at %s", s.lateAt)
	}
	s.step(150*ms, "")
	s.step(100*ms, "c:1")
	s.write(100)
	s.step(0, "a:2 c:2") // the late one is avoided
	s.syncs(a, c)
	s.step(0, "")
	s.levels(2, 2, 2)
}

func TestCopiesLeaveSlowFriendsWhenAFastOneComes(t *testing.T) {
	s := newCopyScript(t)
	s.befriend("a", 20*ms, 16)
	s.befriend("b", 30*ms, 16)
	s.write(60_000)
	s.step(0, "a:1 b:1")
	s.befriend("c", 2*ms, 100_000)
	s.step(time.Second, "c:1")
}

func TestASecondCopyIsWaitedForOnlySoLong(t *testing.T) {
	s := newCopyScript(t)
	a := s.befriend("a", ms, 1000)
	s.befriend("b", ms, 16)
	s.write(60_000)
	s.step(0, "a:1 b:1")
	s.syncs(a)
	s.step(0, "")
	s.step(s.raiseAt()-ms, "")
	s.levels(1, 0, 0)
	s.step(ms, "")
	s.levels(1, 1, 1)
}

func TestASilentFriendIsWaitedForOnceUntilItIsHeard(t *testing.T) {
	s := newCopyScript(t)
	a, b := s.befriend("a", ms, 1000), s.befriend("b", 2*ms, 1000)
	s.step(ms, "")
	for n, want := range []string{"a:1 b:1", "a:2 b:2", "a:3 b:3"} {
		s.write(100)
		s.step(0, want)
		s.syncs(a)
		s.step(0, "")
		switch n {
		case 0:
			s.levels(1, 0, 0)
			s.step(secondPatience, "")
		case 1:
			s.levels(2, 2, 2)
			b.heardAt = s.now
		case 2:
			s.levels(3, 2, 2)
		}
	}
}

func TestALeafOnAThinLinkIsASecondKeeperOnlyIfNoOtherCanBe(t *testing.T) {
	s := newCopyScript(t)
	a, leaf, far := s.befriend("a", ms, 1000), s.befriend("l", 5*ms, 32), s.befriend("f", 300*ms, 1000)
	leaf.leaf = true
	s.write(100)
	s.step(0, "a:1 f:1")
	s.syncs(a, far)
	far.up = false
	s.write(100)
	s.step(0, "a:2 l:2")
}

func TestWhatFitsNowhereIsMarkedAndCopiedLater(t *testing.T) {
	s := newCopyScript(t)
	a, b := s.befriend("a", ms, 1000), s.befriend("b", 2*ms, 1000)
	a.room, a.spare, b.room, b.spare = 1000, 100, 0, 100
	large := s.write(2000)
	s.write(100)
	s.step(0, "a:2 a:safe1 b:safe1")
	s.levels(0, 0, 0)
	s.syncs(a)
	s.step(0, "")
	s.levels(2, 2, 2)
	if s.Marked != large.End() {
		t.Fatal(s.Marked)
	}
	b.room = 1 << 20
	s.syncs(b)
	s.step(0, "b:1 b:2")
	if s.syncs(b); s.repairs == 0 || large.Holders != b.bit {
		t.Error(s.repairs, large.Holders)
	}
}

func TestNothingIsMarkedUntilSomebodyNeedsIt(t *testing.T) {
	s := newCopyScript(t)
	a := s.befriend("a", ms, 1000)
	a.room, a.spare = 0, 100
	s.write(100)
	s.Needed = 0
	if s.step(0, ""); !s.holdsOff {
		t.Fatal("it does not say that it holds off")
	}
	s.Needed = 1
	s.step(time.Minute, "a:safe1")
}

func TestSpareRoomIsForOnlyCopiesEndsAndTheTrimThatIsOwed(t *testing.T) {
	for name, c := range map[string]struct {
		size int
		kind func(s *copyScript, b *batch.Batch, friend uint64)
	}{
		"an only copy":             {3000, func(*copyScript, *batch.Batch, uint64) {}},
		"the end of what it holds": {6000, func(_ *copyScript, b *batch.Batch, friend uint64) { b.SetRare().Ends = friend }},
		"a trim of what it holds":  {9000 - keeper.RoomUnit, func(s *copyScript, b *batch.Batch, friend uint64) { s.owe(b, place(1), friend) }},
	} {
		for more, want := range []string{"a:1", "a:safe1"} {
			t.Run(name, func(t *testing.T) {
				s := newCopyScript(t)
				a := s.befriend("a", ms, 1000)
				a.room, a.spare = 0, 9000
				c.kind(s, s.write(c.size+more), a.bit)
				s.step(0, want)
			})
		}
	}
}

// owe makes a batch a trim of records that those friends hold at that mark.
func (s *copyScript) owe(trim *batch.Batch, from mark.Mark, friends uint64) {
	trim.Trims, *trim.SetRare(), s.exposed = true, batch.Rare{From: batch.Span{First: from, Last: from}, Earlier: friends}, append(s.exposed, trim)
}

func TestAFriendDropsNothingThatHasOnlyOneCopyElsewhere(t *testing.T) {
	s := newCopyScript(t)
	a, b := s.befriend("a", ms, 1000), s.befriend("b", 2*ms, 1000)
	b.room, b.spare, b.floor, s.Head = 0, 2000, place(1), place(1)
	s.Places = [batch.Levels]uint64{1, 1, 1, 1}
	s.owe(s.write(20_000), place(1), a.bit|b.bit)
	s.step(0, "a:2")
	s.syncs(a)
	s.unneeded, a.stale, b.stale = place(2), true, true
	s.step(0, "a:drop")
	s.syncs(a)
	c := s.befriend("c", ms, 1000)
	s.step(0, "c:2")
	s.syncs(c)
	s.step(0, "b:drop")
}

func TestWithNoFriendAnsweringRecordsAreConfirmedAndNotSafe(t *testing.T) {
	s := newCopyScript(t)
	s.befriend("a", ms, 1000)
	s.write(100)
	s.step(0, "a:1")
	s.step(silentAfter, "")
	s.levels(0, 0, 0)
	s.step(grace, "")
	s.levels(0, 0, 1)
}

// A trim leaves out what the batches before it have ended. A friend that had it without those could give a catch-up in
// doubt a log with neither a letter nor its outcome.
func TestNoFriendGetsATrimUntilAllBeforeItIsSafe(t *testing.T) {
	s := newCopyScript(t)
	a, b := s.befriend("a", ms, 1000), s.befriend("b", 2*ms, 1000)
	b.whole = false
	s.write(100)
	s.write(100).Trims = true
	s.step(0, "a:1 b:1")
	s.syncs(a)
	s.step(0, "a:2 b:2")
}

func TestAFriendThatLostItsDiskIsRefilledWithTheSafeMarkAndWhatLacksACopy(t *testing.T) {
	s := newCopyScript(t)
	a, b, c := s.befriend("a", ms, 1000), s.befriend("b", 2*ms, 1000), s.befriend("c", 50*ms, 1000)
	s.write(100).Holders = a.bit | c.bit
	s.write(100).Holders = a.bit | b.bit
	s.write(100)
	b.whole = false
	s.holds(b, nil)
	s.step(0, "a:3 b:2 b:3") // an earlier boot may have acted on the third
	s.syncs(a, b)
	s.step(0, "b:refill3")
}

func TestAFriendOnAnOldDiskDropsNothingBeforeItHasTheTrims(t *testing.T) {
	s := newCopyScript(t)
	a := s.befriend("a", ms, 1000)
	s.write(20_000)
	s.write(20_000)
	s.Places, s.unneeded, a.stale = [batch.Levels]uint64{2, 2, 2, 2}, place(1), true
	s.step(0, "a:1")
	s.syncs(a)
	s.step(0, "a:2")
	s.syncs(a)
	s.step(0, "a:drop")
}

func TestTheLastCopyOfABodyIsNotDropped(t *testing.T) {
	s := newCopyScript(t)
	a := s.befriend("a", ms, 1000)
	a.room, a.spare, a.floor = -1000, 10_000, mark.Mark{Boot: 1}
	s.owe(s.write(20_000), a.floor, a.bit)
	s.step(0, "a:safe1")
	s.syncs(a)
	s.unneeded, a.stale = place(1), true
	s.step(0, "")
	a.spare, a.room = 30_000, 0
	s.syncs(a)
	s.recount()
	s.step(0, "a:1")
	s.syncs(a)
	s.step(0, "a:drop")
}

func TestAFriendOutOfReachHoldsUpNoRepair(t *testing.T) {
	s := newCopyScript(t)
	full, gone := s.befriend("a", ms, 1000), s.befriend("g", ms, 1000)
	full.room, full.spare, full.stale, gone.up, s.unneeded = 0, 100, true, false, place(1)
	for range 3 {
		s.write(100_000)
	}
	s.step(0, "a:safe3 a:drop g:safe3")
}

func TestFriendsKeepTheOldListUntilOthersHaveWhatAFormerFriendHeld(t *testing.T) {
	s := newCopyScript(t)
	a := s.befriend("a", ms, 1000)
	s.write(100)
	s.Places, s.script.roster.list = [batch.Levels]uint64{1, 1, 1, 1}, "new"
	s.step(0, "a:1")
	s.syncs(a)
	s.step(0, "a:friends")
}

func TestAFriendThatTakesBatchesAndSyncsNoneFallsSilent(t *testing.T) {
	s := newCopyScript(t)
	a := s.befriend("a", ms, 1000)
	for s.now < silentAfter+2*grace {
		s.write(100)
		s.watch(s.now)
		for _, r := range s.plan(s.now) {
			a.write(r, &keeper.Message{})
			a.receive(s.now, &keeper.Frame{Room: a.room, Segment: stream.Segment{Ack: r.end}})
		}
		s.now += time.Second
	}
	s.raise(s.now)
	s.levels(0, 0, s.Head.Place)
}

func TestNoMarkStandsInForABacklogThatAFastLinkSoonCarries(t *testing.T) {
	for _, rated := range []bool{true, false} {
		s := newCopyScript(t)
		s.befriend("a", ms, 10_000).rated = rated
		for range 3 {
			s.write(70_000)
		}
		s.Places[batch.Confirmed] = s.Head.Place
		s.step(0, map[bool]string{true: "a:1 a:2", false: "a:safe3"}[rated])
	}
}

func TestACopyPastAWitnessedHoleIsSafeOnlyOnceAFriendHasTheMark(t *testing.T) {
	s := newCopyScript(t)
	a := s.befriend("a", ms, 1000)
	a.room, a.spare = 0, 0
	s.write(100)
	s.write(100).Holders = a.bit
	s.witnessed = 1
	if s.raise(0); s.Places[batch.Safe] != 1 {
		t.Errorf("the log is safe up to %d", s.Places[batch.Safe])
	}
	a.spare = 100
	s.step(0, "a:safe1")
	s.sync(&s.Copier, a)
	if s.raise(0); s.Places[batch.Safe] != 2 {
		t.Errorf("with the mark, the log is safe up to %d", s.Places[batch.Safe])
	}
}

func TestBriefsAreScatteredOverTheFriendsThatAreAboutAsQuick(t *testing.T) {
	s := newCopyScript(t)
	for i, name := range []identity.Name{"a", "b", "c", "d", "e"} {
		s.befriend(name, time.Duration(20+i)*ms, 128)
	}
	slow, held := s.befriend("f", 20*ms, 64), map[*friend]int{}
	s.watch(s.now)
	for range 100 {
		s.write(batch.FullSize).SetRare().Briefs = batch.Tally{Count: 1000, Bytes: batch.FullSize}
		for _, r := range s.plan(s.now) {
			held[r.to]++
		}
		s.sync(&s.Copier, s.script.friends...)
		s.raise(s.now)
	}
	for _, f := range s.script.friends {
		if f == slow && held[f] > 0 || f != slow && held[f] < 20 {
			t.Errorf("%s holds %d of 200 copies", f.name, held[f])
		}
	}
}

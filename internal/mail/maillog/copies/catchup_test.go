package copies

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

type catchUpScript struct {
	script
	*catchUp
	free int64
}

// newCatchUpScript takes the places of boot a that are on the node's disk.
func newCatchUpScript(t *testing.T, own ...int) *catchUpScript {
	s := &catchUpScript{script: script{T: t}, free: 1 << 30}
	s.everyone = true
	s.catchUp = newCatchUp(&s.script.roster, onDisk(own...), past.Term{}, sign{})
	return s
}

func onDisk(places ...int) *past.Findings {
	found := &past.Findings{Boots: past.Lineage{}}
	found.Boots.Note(batch.Record{Mark: boot('a', 1).Mark, Data: []byte{batch.KindBoot, 0, 0, 0, 0}})
	for _, n := range places {
		run := boot('a', n)
		found.Add(&batch.Batch{Run: run}, batch.AppendRecord(batch.Header{}.Append(nil, run.Mark), mark.Mark{}, run.Mark, []byte{batch.KindTick}), false)
	}
	return found
}

func nextTerm(above mark.Term) mark.Term { return above.Next(0, 0) }

// asked adds a friend that has yet to answer.
func (s *catchUpScript) asked(name identity.Name, kbitPerS int) *friend {
	f := s.befriend(name, 10*ms, kbitPerS)
	f.answered = false
	return f
}

func boot(name byte, n int) mark.Run {
	return mark.Run{Mark: mark.Mark{Place: uint64(n), Boot: uint32(name)}, Last: uint64(n)}
}

// answers has a friend say that it holds those places of boot a, with 60,000 bytes each.
func (s *catchUpScript) answers(f *friend, t past.Term, held ...int) {
	m := keeper.Message{Whole: true, State: keeper.State{Term: t.ID}}
	for _, n := range held {
		m.Held = append(m.Held, keeper.Holding{Run: boot('a', n), Bytes: 60_000})
	}
	f.answered, f.Term = true, t.ID
	s.hear(f, &m, t, true)
}

// sends has a friend send all that it was asked for.
func (s *catchUpScript) sends(f *friend) {
	for _, r := range f.fetching {
		s.Found.Add(&batch.Batch{Run: r.Run}, batch.Header{}.Append(nil, r.Run.Mark), true)
	}
}

func (s *catchUpScript) step(d time.Duration, want string) {
	s.Helper()
	s.now += d
	s.watch(s.now)
	s.want(s.advance(moment{now: s.now, idle: true, free: s.free, newTerm: nextTerm}), want)
}

func (s *catchUpScript) syncs(friends ...*friend) { s.sync(&s.copier, friends...) }

func (s *catchUpScript) ends(doubt bool) {
	s.Helper()
	s.syncs(s.friends...)
	if s.step(0, ""); s.stage != agreed || (s.Doubt != "") != doubt || (s.Proposal.Era == s.Proposal.ID) != doubt {
		s.Fatalf("it is at stage %d, with the doubt %q and the term %+v", s.stage, s.Doubt, s.Proposal)
	}
}

func TestACatchUpAsksAllFetchesCopiesAndProposes(t *testing.T) {
	s := newCatchUpScript(t, 1)
	a, b := s.asked("a", 100_000), s.asked("b", 100_000)
	s.answers(a, past.Term{}, 2)
	s.step(0, "a:fetch2")
	s.sends(a)
	if s.step(time.Hour, ""); s.awaits(a) || !s.awaits(b) {
		t.Fatal("it does not wait for just the silent friend")
	}
	s.answers(b, past.Term{})
	s.step(0, "a:1")
	s.syncs(a)
	s.step(0, "a:term a:friends b:term b:friends")
	s.syncs(a)
	if s.step(0, ""); s.stage != proposing || s.awaits(a) || !s.awaits(b) {
		t.Fatal("just the friend that lacks the term must matter")
	}
	s.ends(false)
}

func TestAFriendThatRestartsBeforeItHasTheTermUndoesTheChoiceOnlyWithNews(t *testing.T) {
	same := []keeper.Holding{{Run: boot('a', 1)}}
	for name, c := range map[string]struct {
		keeper.Message
		stands bool
	}{
		"nothing new":    {keeper.Message{Whole: true, Held: same}, true},
		"a lost disk":    {keeper.Message{}, false},
		"another batch":  {keeper.Message{Whole: true, Held: append(same, keeper.Holding{Run: boot('a', 2)})}, false},
		"a Safe mark":    {keeper.Message{Whole: true, Held: same, State: keeper.State{Safe: boot('a', 2).Mark}}, false},
		"another's term": {keeper.Message{Whole: true, Held: same, State: keeper.State{Term: 7}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCatchUpScript(t, 1)
			a := s.asked("a", 1000)
			s.answers(a, past.Term{}, 1)
			s.step(0, "a:term a:friends")
			a.restart(s.now, 0)
			s.lose(a)
			if s.step(0, ""); s.stage != proposing || s.hear(a, &c.Message, past.Term{ID: c.Term}, true) != c.stands {
				t.Fatalf("at stage %d, the choice must stand: %t", s.stage, c.stands)
			}
			if a.answered = true; c.stands {
				s.step(0, "a:term a:friends")
				s.ends(false)
			}
		})
	}
}

func TestACatchUpWaitsForAFastFriendRatherThanFetchFromASlowOne(t *testing.T) {
	s := newCatchUpScript(t)
	slow, fast := s.asked("s", 16), s.asked("f", 100_000)
	s.answers(slow, past.Term{}, 1, 2, 3)
	s.step(0, "")
	s.answers(fast, past.Term{}, 1, 3)
	s.step(0, "s:fetch2 f:fetch1 f:fetch3")
}

func TestScatteredDamageIsFetchedInOneRequest(t *testing.T) {
	s := newCatchUpScript(t, 1, 3, 5, 7)
	a := s.asked("a", 1000)
	a.answered = true
	s.hear(a, &keeper.Message{Held: []keeper.Holding{{Run: mark.Run{Mark: boot('a', 1).Mark, Last: 8}, Bytes: 1000}}}, past.Term{}, true)
	if s.step(0, "a:fetch2"); a.fetching[0].Run.Last != 8 {
		t.Error(a.fetching[0].Run)
	}
}

func TestALateFetchGoesToAnotherFriend(t *testing.T) {
	s := newCatchUpScript(t)
	a, b := s.asked("a", 100_000), s.asked("b", 1000)
	s.answers(a, past.Term{}, 1)
	s.answers(b, past.Term{}, 1)
	s.step(0, "a:fetch1")
	s.step(s.next(), "")
	s.step(firstRetry, "b:fetch1")
	s.sends(b)
	s.step(0, "a:term a:friends b:term b:friends")
}

func TestACatchUpDoesNotWaitForRoom(t *testing.T) {
	s := newCatchUpScript(t, 1)
	a := s.asked("a", 1000)
	a.room, a.spare = 0, 100
	s.answers(a, past.Term{})
	s.step(0, "a:term a:friends")
	if s.ends(false); !s.uncopied() {
		t.Error("it takes the batch to have a copy")
	}
}

func TestGivingAFriendUpIsADoubtThatTheTermRemembers(t *testing.T) {
	s := newCatchUpScript(t)
	a, gone := s.asked("a", 1000), s.asked("g", 1000)
	s.answers(a, past.Term{})
	gone.givenUp = true
	s.step(0, "a:term a:friends")
	if s.ends(true); !s.Proposal.Overrules("g", &past.Term{ID: s.Proposal.ID + 1}) || s.Proposal.Overrules("g", &s.Proposal) {
		t.Errorf("the term is %+v", s.Proposal)
	}
}

// A catch-up died when its term had reached only g. The next one gave g up, and happened to make a lower term.
func TestTheTermOfAFriendThatWasGivenUpIsVoid(t *testing.T) {
	s := newCatchUpScript(t)
	a, back := s.asked("a", 1000), s.asked("g", 1000)
	inDoubt := past.Evidence{Found: onDisk(), Doubt: "g was given up"}
	s.answers(a, inDoubt.Choose(func(mark.Term) mark.Term { return 5 }, []identity.Name{"g"}).Proposal)
	s.answers(back, past.Term{ID: 9})
	s.step(0, "a:term a:friends g:term g:friends")
	if s.ends(false); s.Proposal.Era != 5 || s.Proposal.ID <= 9 || !s.Proposal.Waives("g", mark.Mark{Term: 4}) || s.Proposal.Waives("g", mark.Mark{Term: 5}) || s.Proposal.Waives("a", mark.Mark{}) {
		t.Errorf("the term is %+v", s.Proposal)
	}
}

func TestNoClaimTakesATermOutOfItsGeneration(t *testing.T) {
	for _, g := range []identity.Generation{0, 1, identity.LastGeneration} {
		s := &script{T: t}
		c := newCatchUp(&s.roster, onDisk(), past.Term{ID: mark.FirstTerm(g)}, sign{})
		c.hear(s.befriend("a", ms, 1000), &keeper.Message{State: keeper.State{Term: 1<<62 - 1}}, past.Term{}, true)
		next := func(above mark.Term) mark.Term { return above.Next(0, 0) }
		id := c.Choose(next, nil).Proposal.ID
		if latest := mark.FirstTerm(g).Next(latestWall-earliestWall, 0); id.Generation() != g || id < latest {
			t.Errorf("generation %d goes on with the term %x", g, id)
		}
	}
}

func TestFriendsThatLeaveBatchesToEachOtherDoNotIdle(t *testing.T) {
	s := newCatchUpScript(t)
	a, b := s.asked("a", 250), s.asked("b", 250)
	var held []int
	for n := range 100 {
		held = append(held, n+1)
	}
	s.answers(a, past.Term{}, held...)
	s.answers(b, past.Term{}, held...)
	for turn := 0; s.stage == asking; turn++ { // no time passes
		if s.advance(moment{idle: true, free: s.free, newTerm: nextTerm}); s.stage == asking && a.unfetched+b.unfetched == 0 {
			t.Fatalf("nothing is asked for after %v", s.Found.Marks)
		}
		s.sends(s.friends[turn%2])
	}
}

func TestNoFriendCanUseUpTheTerms(t *testing.T) {
	c := newCatchUp(&roster{}, &past.Findings{}, past.Term{}, sign{})
	c.hear(&friend{}, &keeper.Message{State: keeper.State{Term: 1<<62 - 1}}, past.Term{}, false)
	later := c.Choose(nextTerm, nil).Proposal.ID.Next(0, 0)
	if got := mark.ReadTerm(wire.NewReader(later.Append(nil))); got != later {
		t.Errorf("the term %x cannot be read", later)
	}
}

func TestWhatFitsAtNoFriendIsUnsafeOnlyIfOneCannotWriteAndNothingIsInDoubt(t *testing.T) {
	for _, c := range []struct{ writes, doubt, unsafe bool }{{false, false, true}, {true, false, false}, {false, true, false}} {
		s := newCatchUpScript(t, 1)
		a := s.asked("a", 1000)
		s.answers(a, past.Term{})
		if a.room, a.spare = 0, int64(wire.Bit(c.writes, 1)); c.doubt {
			s.Doubts("a test says so")
		}
		if s.step(0, "a:term a:friends"); s.Proposal.Unsafe.Has(boot('a', 1).Mark) != c.unsafe {
			t.Errorf("%+v: %v is unsafe", c, s.Proposal.Unsafe)
		}
	}
}

package state

import (
	"flag"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// These tests play a node's whole life on an index, with a made-up log that can do what a real one does only rarely.
// They know the true order of all events, which the node does not.

// A value is a set of the writes that went into it.
func union(a, b []byte) []byte {
	return new(big.Int).Or(new(big.Int).SetBytes(a), new(big.Int).SetBytes(b)).Bytes()
}

var (
	holds  = &Table{ID: 1, Merge: union}
	grants = &Table{ID: 2, Merge: union, Bias: DeleteWins}
	latest = &Table{ID: 3}

	someKeys = func() (all []Key) {
		for _, table := range []*Table{holds, grants, latest} {
			for _, name := range []string{"a", "ab", "b"} {
				all = append(all, Key{0, table, name}, Key{7, table, name})
			}
		}
		return all
	}()
)

// A boot is one run of the node in one term.
type boot struct {
	began, termBegan int // in steps
	parent           mark.Mark
}

// An event is a record, and the truth about it.
type event struct {
	maillog.Record
	step   int
	key    Key      // of a write
	saw    []*event // the writes that went into it, or that a deletion removed
	births []*event // of a write
	span   *span    // of a deletion
	heard  map[mark.Term]bool
}

type life struct {
	dice   *rand.Rand
	step   int
	boots  map[mark.Mark]boot
	events []*event

	head  mark.Mark
	disk  []*event
	heard map[mark.Term]bool
	x     *index
}

func (l *life) leadsTo(a, b mark.Mark) bool {
	for b.Boot != a.Boot && !b.None() {
		b = l.boots[startOf(b)].parent
	}
	return a.Boot == b.Boot && a.Place <= b.Place
}

func (l *life) MayFollow(a, b mark.Mark) bool {
	if a.Term == b.Term {
		return !l.leadsTo(a, b) && !l.leadsTo(b, a)
	}
	p, q := l.boots[startOf(a)], l.boots[startOf(b)]
	return p.termBegan < q.termBegan && q.termBegan < p.began
}

func (l *life) Key(m mark.Mark) mark.Mark { return m }

func (l *life) load(records []*event) *index {
	x := newIndex(l)
	for _, e := range records {
		enter(x, e.Record)
	}
	x.settle(func(mark.Mark) bool { return true })
	return x
}

func enter(x *index, r maillog.Record) {
	x.unsettle()
	x.apply(r, decode(r.Mark, r.Data))
}

func trimmed(x *index, records []*event) []*event {
	return slices.DeleteFunc(slices.Clone(records), func(e *event) bool { return !x.carry(e.Record, decode(e.Mark, e.Data)) })
}

func (l *life) start(term mark.Term, from mark.Mark) {
	b := boot{began: l.step, termBegan: l.step}
	if !from.None() {
		b.parent, b.termBegan = from, l.boots[startOf(from)].termBegan
	}
	l.head = mark.Mark{Term: term, Place: from.Place, Boot: uint32(2*l.step + 1)}
	l.boots[startOf(l.head)] = b
	l.open()
}

func (l *life) open() {
	l.x = l.load(l.disk)
	l.x.addTerms(slices.Sorted(maps.Keys(l.heard))...)
	l.heard = maps.Clone(l.heard)
	for _, t := range l.x.terms {
		l.heard[t] = true
	}
	for _, d := range l.x.extensions(l.head.Boot, nil) {
		first := l.events[slices.IndexFunc(l.events, func(e *event) bool { return e.Mark == d.at })]
		l.log(&event{span: &d.span, step: first.step, heard: first.heard, saw: l.visible(d.span, first.step)}, d)
	}
}

func (l *life) log(e *event, r record) {
	data := r.encode(startOf(l.head))
	l.head.Place++
	e.Record = maillog.Record{Mark: l.head, Data: data}
	l.x.apply(e.Record, decode(e.Mark, data))
	l.events, l.disk = append(l.events, e), append(slices.Clip(l.disk), e)
}

// visible returns the live writes in a span that have only births from before a step.
func (l *life) visible(s span, before int) (all []*event) {
	for _, e := range l.disk {
		if e.span == nil && s.has(e.key.stored()) && l.x.version(e.key.stored(), e.Mark) != nil && !slices.Contains(all, e) &&
			!slices.ContainsFunc(e.births, func(b *event) bool { return b.step >= before }) {
			all = append(all, e)
		}
	}
	return all
}

func get(x *index, k Key) []byte {
	_, r := x.row(k.stored())
	got, _, _ := x.read(k.Table, r, nil)
	return got.Value
}

func (l *life) put(k Key) {
	e := &event{step: l.step, key: k, saw: l.visible(Only(k).span, l.step), heard: l.heard}
	value := new(big.Int).SetBit(new(big.Int), l.step, 1).Bytes()
	if k.Table.Merge != nil {
		value = union(value, get(l.x, k))
	}
	w := l.x.composeWrite(&Put{Key: k, Value: value}, l.head)
	for _, birth := range w.births {
		if i := slices.IndexFunc(l.events, func(b *event) bool { return b.Mark == birth.at }); i >= 0 {
			e.births = append(e.births, l.events[i])
		} else {
			e.births = append(e.births, e)
		}
	}
	l.log(e, w)
}

// someOf is what friends bring back.
func (l *life) someOf() (records []*event) {
	share := l.dice.Float64()
	for _, e := range l.events {
		if l.dice.Float64() < share {
			records = append(records, e)
		}
	}
	return records
}

// drawLife has terms with random numbers, as if no clock were right.
func drawLife(seed uint64) *life {
	l := &life{dice: rand.New(rand.NewPCG(seed, 0)), boots: map[mark.Mark]boot{}, heard: map[mark.Term]bool{}}
	l.start(0, mark.Mark{})
	image := *l
	for l.step = 1; l.step < 70; l.step++ {
		switch k, n := someKeys[l.dice.IntN(len(someKeys))/(1+int(seed%3))], l.dice.IntN(40); {
		case n < 2: // a lost disk
			l.disk, l.heard = l.someOf(), map[mark.Term]bool{0: true}
			for _, e := range l.someOf() {
				if l.dice.IntN(8) == 0 {
					maps.Copy(l.heard, e.heard)
				}
			}
			l.start(mark.Term(1+l.dice.IntN(1000))<<8|mark.Term(l.step), mark.Mark{})
		case n < 4: // a dark friend returns, and the node stays in its term
			l.disk = slices.Concat(l.disk, l.someOf())
			l.open()
		case n < 6:
			l.start(l.head.Term, l.head)
		case n < 8:
			image = *l
		case n < 10:
			l.disk, l.heard = image.disk, image.heard
			l.start(image.head.Term, image.head)
		case n < 13:
			l.disk = trimmed(l.x, l.disk)
		case n < 20:
			r := []Range{Only(k), Only(k), Prefix(k), Owner(k.Owner)}[l.dice.IntN(4)]
			l.log(&event{step: l.step, span: &r.span, saw: l.visible(r.span, l.step), heard: l.heard}, l.x.composeDeletion(r, l.head))
		default:
			l.put(k)
		}
	}
	return l
}

// gathered gives an index every record twice, in a random order, with trims and restarts between.
func (l *life) gathered(trim func(*index, []*event) []*event) *index {
	arrivals := slices.Concat(l.events, l.events)
	l.dice.Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
	x, disk := l.load(nil), []*event(nil)
	for _, e := range arrivals {
		enter(x, e.Record)
		if disk = append(disk, e); l.dice.IntN(15) == 0 {
			disk = trim(x, disk)
			x = l.load(disk)
		} else if l.dice.IntN(5) == 0 {
			x.settle(nil)
		}
	}
	x.settle(nil)
	return x
}

func contents(x *index, keys []Key) (all string) {
	for _, k := range keys {
		all += fmt.Sprintf("%d/%d/%s=%x ", k.Owner, k.Table.ID, k.Name, get(x, k))
	}
	return all
}

var lives = flag.Uint64("lives", 400, "how many each test of the merge rule draws")

// settledKeys leaves out grants that were made after a revocation and cannot show that. Such a one is void, unless a later
// revocation that it does follow has taken the other's place before it arrives. Either is safe.
func (l *life) settledKeys() []Key {
	return slices.DeleteFunc(slices.Clone(someKeys), func(k Key) bool {
		return k.Table.Bias == DeleteWins && slices.ContainsFunc(l.events, func(b *event) bool {
			if b.key != k || !slices.Contains(b.births, b) {
				return false
			}
			mustStay, mustGo := l.verdict(b)
			return !mustStay && !mustGo
		})
	})
}

func TestTheOrderOfArrivalDoesNotMatter(t *testing.T) {
	t.Parallel()
	for seed := range *lives {
		l := drawLife(seed)
		x := l.gathered(trimmed)
		if got, want := contents(x, l.settledKeys()), contents(l.load(l.events), l.settledKeys()); got != want {
			t.Fatalf("seed %d gives\n%s, and in order\n%s", seed, got, want)
		}
		if err := x.check(func(maillog.Home) bool { return true }); err != nil {
			t.Fatal(seed, err)
		}
	}
}

// This shows that the lives need their tombstones.
func TestATrimThatForgotTombstonesWouldBringRowsBack(t *testing.T) {
	t.Parallel()
	diverged := uint64(0)
	for seed := range *lives / 4 {
		l := drawLife(seed)
		x := l.gathered(func(x *index, disk []*event) []*event {
			return slices.DeleteFunc(trimmed(x, disk), func(e *event) bool { return e.span != nil })
		})
		if contents(x, l.settledKeys()) != contents(l.load(l.events), l.settledKeys()) {
			diverged++
		}
	}
	if t.Log(diverged, "of", *lives/4, "lives diverge"); diverged < *lives/8 {
		t.Error("too few")
	}
}

// verdict says what the true order demands of a birth. It may demand neither.
func (l *life) verdict(b *event) (mustStay, mustGo bool) {
	mustStay = true
	for _, d := range l.events {
		if d.span == nil || !d.span.has(b.key.stored()) {
			continue
		}
		seen := slices.ContainsFunc(d.saw, func(w *event) bool { return slices.Contains(w.births, b) })
		if b.step < d.step {
			mustStay = false
			mustGo = mustGo || seen || b.key.Table.Bias == DeleteWins || d.heard[b.Mark.Term] && !l.MayFollow(b.Mark, d.Mark)
		} else if b.key.Table.Bias == DeleteWins && (!b.heard[d.Mark.Term] || l.MayFollow(d.Mark, b.Mark)) {
			mustStay = false
		}
	}
	return mustStay, mustGo
}

func TestNothingDeletedReturnsAndNothingLaterIsLost(t *testing.T) {
	t.Parallel()
	var stayed, went, keptUnordered uint64
	for seed := range *lives {
		l := drawLife(seed)
		x := l.gathered(trimmed)
		for _, w := range l.events {
			if w.span != nil {
				continue
			}
			stays, goes := false, true
			for _, b := range w.births {
				mustStay, mustGo := l.verdict(b)
				stays, goes = stays || mustStay, goes && mustGo
			}
			value := new(big.Int).SetBytes(get(x, w.key))
			switch there := x.version(w.key.stored(), w.Mark) != nil; {
			case goes && there:
				t.Fatalf("seed %d: the write of step %d is back", seed, w.step)
			case stays && (value.Sign() == 0 || w.key.Table.Merge != nil && value.Bit(w.step) == 0):
				t.Fatalf("seed %d: the write of step %d is lost", seed, w.step)
			case stays && slices.ContainsFunc(w.saw, func(old *event) bool { return w.key.Table.Merge == nil && value.Bit(old.step) == 1 }):
				t.Fatalf("seed %d: a value that step %d replaced is back", seed, w.step)
			case stays:
				stayed++
			case goes:
				went++
			case there && w.key.Table.Bias == KeepWins:
				keptUnordered++
			}
		}
	}
	if t.Logf("%d writes had to stay, %d had to go, and %d stayed for lack of an order", stayed, went, keptUnordered); min(stayed, went, keptUnordered) < *lives/10 {
		t.Error("the lives leave a case out")
	}
}

// A node with a wrong clock begins a term below one that it has not heard of, or above one that is yet to come.
func TestLimitARemovalThatKnewTooLittleEndsGrantsAndKeepsMail(t *testing.T) {
	for _, terms := range [][2]mark.Term{{5, 9}, {9, 5}} {
		for _, deletionFirst := range []bool{false, true} {
			l := &life{boots: map[mark.Mark]boot{}}
			acts := []func(){
				func() { l.put(Key{7, holds, "a"}); l.put(Key{7, grants, "a"}) },
				func() { l.log(&event{}, l.x.composeDeletion(Owner(7), l.head)) },
			}
			if deletionFirst {
				slices.Reverse(acts)
			}
			for i, act := range acts {
				l.step, l.disk, l.heard = i+1, nil, map[mark.Term]bool{0: true}
				l.start(terms[i], mark.Mark{})
				act()
			}
			if x := l.load(l.events); get(x, Key{7, holds, "a"}) == nil || get(x, Key{7, grants, "a"}) != nil {
				t.Error(terms, deletionFirst, contents(x, someKeys))
			}
		}
	}
}

func TestTombstonesStayWithinTheirQuota(t *testing.T) {
	table := &Table{ID: 1, Quota: Quota{Rows: 5, Bytes: 1000, Tombstones: 20}}
	for seed := range uint64(10) {
		l := &life{dice: rand.New(rand.NewPCG(seed, 0)), boots: map[mark.Mark]boot{}, heard: map[mark.Term]bool{}}
		l.start(0, mark.Mark{})
		most := 0
		for l.step = 1; l.step < 1000; l.step++ {
			k := Key{mail.OwnTray, table, fmt.Sprint(l.dice.IntN(60))}
			_, r := l.x.row(k.stored())
			deletion := []Range{Only(k), Only(k), Prefix(k)}[l.dice.IntN(3)]
			switch n := l.dice.IntN(20); {
			case n == 0:
				l.start(0, l.head)
			case n < 10 && l.x.admit(&Change{Put: []Put{{Key: k}}}) == nil:
				l.put(k)
			case l.x.admit(&Change{Delete: []Range{deletion}}) == nil:
				l.log(&event{span: &deletion.span}, l.x.composeDeletion(deletion, l.head))
			case r != nil:
				t.Fatal(seed, "a row cannot be deleted")
			}
			most = max(most, l.x.tombstones.all.Len())
		}
		if most < table.Quota.Tombstones || most > table.Quota.Tombstones+table.Quota.Rows {
			t.Fatal(seed, most)
		}
		l.log(&event{}, l.x.composeDeletion(Prefix(Key{Table: table}), l.head))
		if n := l.x.tombstones.all.Len(); n != 1 || l.x.admit(&Change{Put: []Put{{Key: Key{Table: table, Name: "new"}}}}) != nil {
			t.Fatal(seed, n, "tombstones are left beside that of the whole table")
		}
	}
}

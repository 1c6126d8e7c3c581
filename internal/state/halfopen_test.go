package state

import (
	"errors"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
)

var passes = &Table{ID: 5, Class: Reserved, Quota: plenty, Bias: DeleteWins, NoTexts: true}

// drown starts the node on an empty disk while its friend 2 is dark.
func (w *world) drown() {
	w.Helper()
	w.Friends[2].Dark = true
	w.Boot(&disk.Memory{}, disk.Origin{})
	if w.Wait(12 * time.Second); !errors.Is(w.s.Whole(w.Now), mail.ErrCatchingUp) {
		w.Fatal("the store is not half open")
	}
}

func (w *world) becomeWhole() {
	w.Helper()
	w.Friends[2].Dark = false
	if w.Wait(time.Minute); w.s.Whole(w.Now) != nil {
		w.Fatal("the store is not whole")
	}
}

func (w *world) want(want map[Key]string) {
	w.Helper()
	for k, value := range want {
		if got, _, err := w.s.Get(k); string(got.Value) != value || err != nil {
			w.Errorf("%s is %q, not %q: %v", k.Name, got.Value, value, err)
		}
	}
}

func (w *world) dormant(table *Table) (names string) {
	for _, row := range w.s.Dormant(Key{Table: table}) {
		names += row.Name
	}
	return names
}

func TestOnlyWhatWasGrantedSinceTheLossWorksWhileHalfOpen(t *testing.T) {
	w := newWorld(t, 0)
	key := func(name string) Key { return Key{Table: passes, Name: name} }
	kept, revoked, renewed, removed, restored, fresh := key("a"), key("b"), key("c"), key("d"), key("e"), key("f")
	for _, k := range []Key{kept, revoked, renewed, removed} {
		w.commit(put(k, "old"))
	}
	w.Friends[0].Dark, w.Friends[1].Dark = true, true
	w.Wait(time.Minute)
	w.s.Commit(w.Now, Change{Delete: []Range{Only(revoked), Only(restored)}}, func(error) {})
	w.Wait(time.Minute)
	w.Blackout()
	w.Friends[0].Dark, w.Friends[1].Dark = false, false
	w.drown()

	w.commit(Change{Put: []Put{{Key: restored, Value: []byte("found"), Born: Beginning}}})
	if got := w.dormant(passes); got != "abcde" {
		t.Fatalf("%q are dormant", got)
	}
	w.commit(Change{Delete: []Range{Only(removed)}, Put: []Put{{Key: renewed, Value: []byte("new"), Renew: true}, {Key: fresh, Value: []byte("new")}}})
	for range 2 {
		w.want(map[Key]string{kept: "", revoked: "", renewed: "new", removed: "", restored: "", fresh: "new"})
		if got := w.dormant(passes); got != "abe" {
			t.Errorf("%q are dormant", got)
		}
		w.Boot(w.Own.Memory, disk.Origin{})
		w.Wait(12 * time.Second)
	}

	w.becomeWhole()
	w.want(map[Key]string{kept: "old", revoked: "", renewed: "new", removed: "", restored: "", fresh: "new"})
	if got := w.dormant(passes); got != "" {
		t.Errorf("%q are dormant in a whole store", got)
	}
}

func TestAHalfOpenWriteReplacesNothingThatItDidNotRead(t *testing.T) {
	w := newWorld(t, 0)
	k := Key{Table: &Table{ID: 6, Quota: plenty, Merge: func(older, newer []byte) []byte { return []byte(string(older) + string(newer)) }}, Name: "a"}
	w.commit(put(k, "old"))
	w.drown()
	w.commit(put(k, "new"))
	w.want(map[Key]string{k: "new"})
	if row, _ := w.s.BeforeLoss(k); string(row.Value) != "old" {
		t.Errorf("it was %q before the loss", row.Value)
	}
	w.becomeWhole()
	w.want(map[Key]string{k: "oldnew"})
}

// grantAfterAnUnheardOfRevocation leaves a half-open store. Only its dark friend knows of the term before, which revoked that key.
func grantAfterAnUnheardOfRevocation(t *testing.T, k Key, value string) *world {
	w := newWorld(t, 0)
	w.commit(put(k, "old"))
	w.Wait(time.Minute)
	for _, knows := range []bool{true, false} {
		w.Friends[0].Dark, w.Friends[1].Dark, w.Friends[2].Dark = knows, knows, !knows
		w.Boot(&disk.Memory{}, disk.Origin{})
		if w.Wait(12 * time.Second); w.s.Whole(w.Now) == nil {
			t.Fatal("the store is not half open")
		}
		w.s.Commit(w.Now, deleting(Only(k)), func(error) {})
		w.Wait(time.Minute)
	}
	w.commit(put(k, value))
	return w
}

func TestAGrantOutlivesAnOlderRevocationThatTurnsUpInItsBoot(t *testing.T) {
	for table, value := range map[*Table]string{passes: "new", durable: strings.Repeat("new", MaxReservedValue)} {
		k := Key{Table: table, Name: "a"}
		w := grantAfterAnUnheardOfRevocation(t, k, value)
		w.becomeWhole()
		for _, d := range []*disk.Memory{w.Own.Memory, {}} {
			w.want(map[Key]string{k: value})
			w.Boot(d, disk.Origin{})
			w.Wait(time.Minute)
		}
		w.want(map[Key]string{k: value})
		w.commit(deleting(Only(k)))
		w.Boot(w.Own.Memory, disk.Origin{})
		w.Wait(time.Minute)
		w.want(map[Key]string{k: ""})
	}
}

func TestAGrantOutlivesAnOlderRevocationThatTurnsUpAfterARestart(t *testing.T) {
	k := Key{Table: passes, Name: "a"}
	w := grantAfterAnUnheardOfRevocation(t, k, "new")
	w.Boot(w.Own.Memory, disk.Origin{})
	w.Wait(12 * time.Second)
	w.becomeWhole()
	for _, d := range []*disk.Memory{w.Own.Memory, {}} {
		w.want(map[Key]string{k: "new"})
		w.Boot(d, disk.Origin{})
		w.Wait(time.Minute)
	}
	w.want(map[Key]string{k: "new"})
}

func TestAGrantOutlivesAnOlderRevocationThatAFriendWhichWasGivenUpBrings(t *testing.T) {
	knownissue.Expect(t, "A mute can be undone by an older unmute")
	k := Key{Table: passes, Name: "a"}
	w := grantAfterAnUnheardOfRevocation(t, k, "new")
	if err := w.Log.Guard.GiveUp(w.Now, "c"); err != nil {
		t.Fatal(err)
	}
	w.Wait(time.Minute)
	w.Boot(w.Own.Memory, disk.Origin{})
	w.Wait(time.Minute)
	w.becomeWhole()
	w.Wait(10 * time.Minute)
	w.want(map[Key]string{k: "new"})
}

func TestARevocationEndsAnOlderGrantThatItHadNotHeardOf(t *testing.T) {
	for what, c := range map[string]struct {
		clock   time.Duration
		putBack bool
	}{"the clocks are right": {}, "the clocks go back": {clock: -time.Hour}, "the grant's disk is put back": {putBack: true}} {
		t.Run(what, func(t *testing.T) {
			k, w := Key{Table: passes, Name: "a"}, newWorld(t, 0)
			w.commit(put(Key{Table: passes, Name: "other"}, "older"))
			w.Wait(time.Minute)
			w.drown()
			w.commit(put(k, "old"))
			w.Wait(time.Minute)
			first := w.Own.Memory
			w.Own.Ahead = c.clock
			for i, f := range w.Friends {
				f.Dark, f.Ahead = i != 2, c.clock
			}
			w.Boot(&disk.Memory{}, disk.Origin{})
			w.Wait(12 * time.Second)
			w.s.Commit(w.Now, deleting(Only(k)), func(error) {})
			if w.Wait(time.Minute); c.putBack {
				w.Own.Memory = first
			}
			w.Boot(w.Own.Memory, disk.Origin{})
			w.Friends[0].Dark, w.Friends[1].Dark = false, false
			w.becomeWhole()
			w.want(map[Key]string{k: ""})
		})
	}
}

func TestARevocationEndsAGrantFromBeforeAGiveUpThoughTheClocksGoBack(t *testing.T) {
	for what, next := range map[string]func(*world){
		"in its boot":          func(*world) {},
		"after a restart":      func(w *world) { w.Boot(w.Own.Memory, disk.Origin{}) },
		"its disk is lost too": func(w *world) { w.Boot(&disk.Memory{}, disk.Origin{}) },
	} {
		t.Run(what, func(t *testing.T) {
			k, w := Key{Table: passes, Name: "a"}, newWorld(t, 0)
			w.commit(put(Key{Table: passes, Name: "other"}, "older"))
			w.Wait(time.Minute)
			w.drown()
			w.commit(put(k, "old"))
			if err := w.Log.Guard.GiveUp(w.Now, "c"); err != nil {
				t.Fatal(err)
			}
			w.Wait(time.Minute)
			w.Own.Ahead = -time.Hour
			for i, f := range w.Friends {
				f.Dark, f.Ahead = i != 2, -time.Hour
			}
			w.Boot(&disk.Memory{}, disk.Origin{})
			w.Wait(12 * time.Second)
			w.s.Commit(w.Now, deleting(Only(k)), func(error) {})
			w.Wait(time.Minute)
			next(w)
			w.Friends[0].Dark, w.Friends[1].Dark = false, false
			w.becomeWhole()
			w.want(map[Key]string{k: ""})
		})
	}
}

package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

const manyNotes = 100

// A note here is a row of the kind that has the page's history.
var noteTable = &state.Table{ID: 200, Class: state.Evictable, Quota: state.Quota{Rows: 10_000, Bytes: 1 << 30, Tombstones: 1000}}

func noteKey(i int) state.Key {
	return state.Key{Table: noteTable, Name: string([]byte{byte(i >> 8), byte(i)})}
}

func putNote(i int, value []byte) state.Change {
	return state.Change{Put: []state.Put{{Key: noteKey(i), Value: value}}}
}

func nthNote(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, 9000) }

func (w *towns) notes() (notes []state.Row, err error) {
	w.Do("home", func(n *node.Node, now time.Duration) {
		if err = n.Whole(now); err == nil {
			notes, err = n.Rows(now, state.Key{Table: noteTable})
		}
	})
	for _, note := range notes {
		if !bytes.Equal(note.Value, nthNote(int(note.Name[1]))) {
			w.t.Fatalf("note %q has changed", note.Name)
		}
	}
	return notes, err
}

func (w *towns) getsNotes(want int) {
	w.t.Helper()
	w.within(5*time.Minute, "home to be covered", func() bool { return w.Node("home").Status().Mail.Covered })
	if notes, err := w.notes(); len(notes) != want || err != nil {
		w.t.Fatalf("it has %d notes, and not %d: %v", len(notes), want, err)
	}
}

func (w *towns) dropsNotesFrom(first int) {
	w.Do("home", func(n *node.Node, now time.Duration) {
		var c state.Change
		for i := first; i < manyNotes; i++ {
			c.Drop = append(c.Drop, noteKey(i))
		}
		n.Commit(now, c, func(error) {})
	})
}

// withNotes gives home more of them than its links carry in a minute.
func withNotes(t *testing.T, friends int) *towns {
	w := twoTowns(t, 1, friends, 64)
	w.addNotes(0, manyNotes)
	return w
}

func (w *towns) addNotes(from, to int) {
	for key := from; key < to; key++ {
		w.Do("home", func(n *node.Node, now time.Duration) {
			n.Commit(now, putNote(key, nthNote(key)), func(error) {})
		})
		w.Run(2 * time.Second)
	}
	w.covered("home")
}

func fetchesItsNotes(t *testing.T, friends int) *towns {
	w := withNotes(t, friends)
	w.restart("home", w.Wipe)
	w.Run(5 * time.Second)
	return w
}

func TestNotesHoldUpNoCatchUp(t *testing.T) {
	w := withNotes(t, 2)
	w.restart("home", w.Wipe)
	w.within(resumption/2, "home to open", w.Node("home").HalfOpen)
	w.Run(10 * time.Second)
	w.become(resumption/3, "delivered", w.write(0, "m1")...)
}

func TestNewMailWaitsForALetterThatIsStillBeingFetched(t *testing.T) {
	w := twoTowns(t, 1, 2, 64)
	w.Kill("clinic")
	w.addNotes(0, manyNotes*2/3)
	older := w.write(0, "m1")
	w.addNotes(manyNotes*2/3, manyNotes)
	w.restart("home", w.Wipe)
	w.Start("clinic")
	w.opensHalf("home")
	w.become(5*time.Minute, "delivered", w.write(0, "m2")[0], older[0])
	w.reads(resumption, "m1", "m2")
}

func TestAFaultInACatchUpTakesNoNotes(t *testing.T) {
	for name, meanwhile := range map[string]func(w *towns){
		"power cut":            func(w *towns) { w.CutPower("home"); w.Start("home") },
		"lost disk":            func(w *towns) { w.restart("home", w.Wipe) },
		"a friend's lost disk": func(w *towns) { w.restart("h1", w.Wipe) },
		"a friend is off":      func(w *towns) { w.Kill("h1"); w.Run(5 * time.Minute); w.Start("h1") },
		"friends are off for long": func(w *towns) {
			w.each(w.Kill, "h1", "h2")
			w.Run(time.Hour)
			w.each(w.Start, "h1", "h2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := fetchesItsNotes(t, 2)
			w.Run(10 * time.Second)
			meanwhile(w)
			if _, err := w.notes(); !errors.Is(err, mail.ErrCatchingUp) || w.Node("home").Status().Mail.Covered {
				t.Fatalf("it is covered without its notes, or they give %v", err)
			}
			w.getsNotes(manyNotes)
			w.restart("home")
			w.getsNotes(manyNotes)
		})
	}
}

func TestAFriendThatLosesItsDiskInACatchUpGetsAllNotes(t *testing.T) {
	w := fetchesItsNotes(t, 2)
	w.Kill("h2")
	w.restart("h1", w.Wipe)
	w.Run(2 * time.Minute)
	w.Start("h2")
	w.getsNotes(manyNotes)
	w.wipeTogether("home", "h2")
	w.getsNotes(manyNotes)
}

func TestNotesThatNoFriendHasAreNotWaitedFor(t *testing.T) {
	w := fetchesItsNotes(t, 1)
	w.restart("h1", w.Wipe)
	w.opens("home")
	fetched, _ := w.notes()
	w.getsNotes(len(fetched))
	w.restart("home")
	w.getsNotes(len(fetched))
	w.become(resumption, "delivered", w.write(0, "m1")...)
}

// fetchesItsPouch has h1 lose a disk with a pouch that takes minutes to cross its links.
func fetchesItsPouch(t *testing.T) (*towns, []string) {
	w := twoTowns(t, 1, 2, 1000)
	w.CutPower("clinic")
	var labels []string
	for i := range 4 {
		labels = append(labels, fmt.Sprint("m", i))
		w.entrusts(byCourier(labels[i], 60_000))
	}
	w.covered("h1")
	w.CutPower("h2")
	for _, friend := range w.linked("h1") {
		w.Change("h1", friend, func(c *radio.Conditions) { c.KbitPerS = 16 })
	}
	w.restart("h1", w.Wipe)
	return w, labels
}

func TestPouchesHoldUpNoCatchUp(t *testing.T) {
	knownissue.Expect(t, "A catch-up slows new mail on a thin link")
	w, _ := fetchesItsPouch(t)
	answer := w.Send("c1", labelled("h1", "help", 0))
	w.within(resumption, "h1 to read new mail", func() bool { return answer.Done && len(w.Inbox("h1")) == 1 })
}

func TestACourierFetchesItsPouchOverSlowLinks(t *testing.T) {
	w, labels := fetchesItsPouch(t)
	w.Run(resumption)
	if s := w.Node("h1").Status().Mail; s.Covered || s.Carrying != 0 {
		t.Errorf("without the pouch, it says %+v", s)
	}
	w.within(5*time.Minute, "h1 to open", func() bool { return w.Node("h1").Status().Mail.CaughtUp })
	w.turnOf("clinic", 0)
	w.reads(20*time.Minute, labels...)
}

func TestAFriendThatIsMetAloneGivesAllAtOnce(t *testing.T) {
	w := fetchesItsNotes(t, 2)
	w.Kill("h2")
	w.restart("home", w.Wipe)
	w.Run(5 * time.Minute)
	w.Start("h2")
	w.within(resumption, "home to open", func() bool { return w.Node("home").Status().Mail.CaughtUp })
	if notes, err := w.notes(); len(notes) != manyNotes {
		t.Errorf("it has %d notes: %v", len(notes), err)
	}
}

func TestNotesOutlastTheOnlyFriendThatHadTheirTrim(t *testing.T) {
	w := fetchesItsNotes(t, 2)
	w.getsNotes(manyNotes)
	w.Kill("h2")
	w.dropsNotesFrom(10)
	w.Run(5 * time.Minute)
	w.restart("home", w.Wipe, func(identity.Name) { w.Start("h2") })
	w.within(10*time.Minute, "home to open", func() bool { return w.Node("home").Status().Mail.CaughtUp })
	w.restart("h1", w.Wipe)
	w.getsNotes(10)
}

func TestNoTrimDropsNotesThatAreBack(t *testing.T) {
	w := hasTheOnlyNotesInReach(t)
	w.dropsNotesFrom(10)
	w.Run(20 * time.Minute)
	w.Start("h2")
	w.getsNotes(10)
}

// hasTheOnlyNotesInReach ends home's catch-up. Then h2 is off, and h1 loses its disk.
func hasTheOnlyNotesInReach(t *testing.T) *towns {
	t.Parallel()
	w := fetchesItsNotes(t, 2)
	w.within(5*time.Minute, "home to open", func() bool { return w.Node("home").Status().Mail.CaughtUp })
	w.Kill("h2")
	w.restart("h1", w.Wipe)
	return w
}

func TestASmallDiskIsFreedAfterACatchUpWhileAFriendIsAway(t *testing.T) {
	for name, meanwhile := range map[string]func(w *towns){
		"nothing":   func(*towns) {},
		"power cut": func(w *towns) { w.CutPower("home"); w.Start("home"); w.Run(resumption) },
		"less room": func(w *towns) { w.Disk("home").SetFree(2300 << 10) },
	} {
		t.Run(name, func(t *testing.T) {
			w := hasTheOnlyNotesInReach(t)
			w.Disk("home").SetFree(3 << 20)
			meanwhile(w)
			w.takesMoreThanFits()
			w.Start("h2")
			w.Run(30 * time.Minute) // for the second copies
			w.getsNotes(manyNotes)
		})
	}
}

func TestNotesWaitForRoomThatSomethingElseHasTaken(t *testing.T) {
	t.Parallel()
	w := fetchesItsNotes(t, 2)
	w.Kill("h2")
	w.restart("h1", w.Wipe)
	w.Disk("home").SetFree(0)
	w.Start("h2")
	w.Run(10 * time.Minute)
	w.Disk("home").SetFree(3 << 20)
	w.within(5*time.Minute, "home to open", func() bool { return w.Node("home").Status().Mail.CaughtUp })
	w.takesMoreThanFits()
	w.Run(30 * time.Minute)
	w.getsNotes(manyNotes)
}

func TestNotesOutlastAFriendsDiskThatIsMissingForLong(t *testing.T) {
	w := fetchesItsNotes(t, 1)
	w.mountLate("h1", func() { w.Run(2 * time.Hour) })
	w.getsNotes(manyNotes)
}

// takesMoreThanFits sends more than the disk holds, each as soon as there is room. The notes take minutes to cross a link.
func (w *towns) takesMoreThanFits() {
	w.t.Helper()
	w.IgnoreInbox("clinic", false)
	for _, label := range labels("n", 1, 170) {
		w.within(5*time.Minute, "home to have room", func() bool { return !w.Node("home").Status().Mail.DiskFull })
		w.become(2*resumption, "delivered", w.write(20_000, label)...)
	}
}

func TestFreedMailHoldsUpNoCatchUp(t *testing.T) {
	knownissue.Expect(t, "Earlier mail can take minutes to come back")
	w := twoTowns(t, 1, 1, 10_000)
	w.flood(4000, func(i int) mail.Offer { return labelled("clinic", fmt.Sprint("m", i), 0) })
	w.covered("home")
	for i := 0; w.Node("h1").Status().Mail.KeptBytes < 300_000; i++ {
		w.become(resumption, "delivered", w.write(10_000, fmt.Sprint("photo", i))...)
	}
	w.Change("home", "h1", func(c *radio.Conditions) { c.KbitPerS = 64 })
	w.restart("home", w.Wipe)
	w.within(resumption, "home to open", func() bool { return w.Node("home").Status().Mail.CaughtUp })
}

// Each fault comes while the notes are still on their way back, and leaves them on some disk.
func TestDrawnFaultsTakeNoNotesThatAreYetToCome(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 89} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, dice := fetchesItsNotes(t, 2), rand.New(rand.NewPCG(seed, 0))
			for range 6 {
				w.Run(time.Duration(dice.IntN(20_000)) * ms)
				name := []identity.Name{"home", "home", "h1", "h2"}[dice.IntN(4)]
				w.CutPower(name)
				if name != "h2" && dice.IntN(2) == 0 {
					w.Wipe(name)
				}
				w.Run(time.Duration(dice.IntN(50_000)) * ms)
				w.Start(name)
			}
			w.getsNotes(manyNotes)
			w.Run(10 * time.Minute) // for the second copies
			w.wipeTogether("home", "h2")
			w.getsNotes(manyNotes)
		})
	}
}

func TestAPassingFaultTakesNoNotesThatAreYetToCome(t *testing.T) {
	for name, fault := range map[string]func(w *towns){
		"a friend's late disk": func(w *towns) { w.mountLate("h1", func() {}) },
		"a late disk, and a log worth trimming": func(w *towns) {
			w.lose("h1", w.Snapshot, w.Wipe)
			w.Run(2 * resumption)
			w.IgnoreInbox("clinic", false)
			for _, label := range labels("m", 1, 100) {
				w.become(resumption, "delivered", w.write(20_000, label)...)
			}
			w.lose("h1", w.Rollback)
			w.Run(10 * time.Minute) // it lacks those 2 MB too
		},
		"a full disk": func(w *towns) {
			w.Run(10 * time.Second)
			w.Disk("home").SetFree(0)
			w.Run(resumption)
			w.Disk("home").SetFree(1 << 30)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := fetchesItsNotes(t, 1)
			fault(w)
			w.getsNotes(manyNotes)
		})
	}
}

func TestNotesThatAreErasedAsACatchUpEndsLeaveTheDisk(t *testing.T) {
	w, last := fetchesItsNotes(t, 1), nthNote(manyNotes - 1)[:100]
	w.within(5*time.Minute, "home to open", func() bool { return w.Node("home").Status().Mail.CaughtUp })
	w.erasesNote(manyNotes - 1)
	w.getsNotes(manyNotes - 1)
	w.Run(resumption)
	for i, end := w.Disk("home").Span(disk.Own); i < end; i++ {
		if bytes.Contains(w.Disk("home").Read(disk.Own, i), last) {
			t.Fatal("the disk has it")
		}
	}
}

func (w *towns) erasesNote(i int) {
	w.Do("home", func(n *node.Node, now time.Duration) {
		n.Commit(now, state.Change{Delete: []state.Range{state.Only(noteKey(i))}}, func(error) {})
	})
}

func (w *towns) hasPartOfNote(i int) bool {
	_, found := w.held("home", disk.Own, string(nthNote(i)[:100]))
	return found
}

// withATornNote has the only friend lose its disk at a moment when one note has come in part, and returns that.
func withATornNote(t *testing.T) (_ *towns, torn int) {
	for later := range time.Duration(10) {
		w := fetchesItsNotes(t, 1)
		w.Run(later * 400 * ms)
		w.lose("h1", w.Snapshot, w.Wipe)
		w.opens("home")
		fetched, _ := w.notes()
		for i := range manyNotes {
			if w.hasPartOfNote(i) && !slices.ContainsFunc(fetched, func(r state.Row) bool { return r.Name == noteKey(i).Name }) && i > 0 {
				return w, i
			}
		}
	}
	t.Fatal("no note is torn")
	return nil, 0
}

func TestAnErasureTakesThePiecesOfANoteThatWasHalfFetched(t *testing.T) {
	w, torn := withATornNote(t)
	w.erasesNote(torn)
	if w.Run(resumption); w.hasPartOfNote(torn) {
		t.Error("the disk has it")
	}
}

func TestAHalfFetchedNoteOutlastsTheErasureOfAnother(t *testing.T) {
	w, torn := withATornNote(t)
	w.erasesNote(torn - 1)
	w.Run(resumption)
	w.lose("home")
	w.Run(resumption)
	w.lose("h1", w.Rollback)
	w.Run(resumption)
	w.getsNotes(manyNotes - 1)
}

func TestAHalfFetchedPouchGetsItsRest(t *testing.T) {
	pouchComesBackLate(t, resumption)
}

func TestAPouchComesBackWithAFriendsDisk(t *testing.T) {
	t.Parallel()
	pouchComesBackLate(t, 0)
}

// pouchComesBackLate has a courier fetch a pouch for so long. Its friends' disks then go away, and one comes back.
func pouchComesBackLate(t *testing.T, fetching time.Duration) {
	w, _ := fetchesItsPouch(t)
	w.Run(fetching)
	w.each(w.Kill, "home", "c1")
	w.Snapshot("c1")
	for _, friend := range w.linked("h1") {
		w.Wipe(friend)
		w.Change("h1", friend, func(c *radio.Conditions) { c.KbitPerS = 1000 })
	}
	w.each(w.Start, "home", "c1")
	w.opens("h1")
	carries := func() bool { return w.Node("h1").Status().Mail.Carrying > 0 }
	if w.Run(resumption); carries() {
		t.Fatal("it has the whole pouch")
	}
	w.restart("c1", w.Rollback)
	w.within(5*time.Minute, "h1 to carry the pouch", carries)
}

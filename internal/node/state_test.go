package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

var lines = &state.Table{ID: 200, Class: state.Evictable, Quota: state.Quota{Rows: 10, Bytes: 1 << 20, Tombstones: 10}}

func lineOf(name string, value []byte) state.Put {
	return state.Put{Key: state.Key{Table: lines, Name: name}, Value: value}
}

// The clinic takes a question out of its inbox, notes it and answers it. Its power or its disk goes at each moment after that.
func TestAChangeIsAtomicWithTheMailThatItFreesAndSends(t *testing.T) {
	t.Parallel()
	seen := map[bool]int{}
	for seed := range uint64(24) {
		w, line := twoTowns(t, seed, 1, 100_000), lineOf("question", make([]byte, 10_000))
		w.become(resumption, "delivered", w.write(0, "question")...)
		w.Run(time.Second)
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			messages, _, _ := n.Inbox(now, "", 1)
			change := state.Change{Put: []state.Put{line}, Free: []mail.Entry{messages[0].Entry}}
			n.CommitAndSend(now, change, offer("home", 20_000), func(mail.Accepted, error) {})
		})
		if w.Run(time.Duration(seed/2) * 2 * ms); seed%2 == 0 {
			w.lose("clinic")
		} else {
			w.lose("clinic", w.Wipe)
		}
		w.Run(time.Minute)
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			_, noted, err := n.Row(now, line.Key)
			if freed, sent := n.Status().Mail.Unread == 0, len(w.Inbox("home")) == 1; err != nil || freed != noted || sent != noted {
				t.Errorf("seed %d: noted %v, freed %v, sent %v; %v", seed, noted, freed, sent, err)
			}
			seen[noted]++
		})
	}
	if min(seen[true], seen[false]) < 3 {
		t.Error("the faults miss the change", seen)
	}
}

func TestAChangeAndItsLetterAreRefusedTogether(t *testing.T) {
	t.Parallel()
	w, keyed := twoTowns(t, 1, 1, 100_000), mail.Offer{To: "home", IdempotencyKey: "key", Body: []byte("first")}
	send := func(put state.Put, offer mail.Offer) (stored bool, _ error) {
		err := w.finish(func(n *node.Node, now time.Duration, done func(error)) {
			n.CommitAndSend(now, state.Change{Put: []state.Put{put}}, offer, func(_ mail.Accepted, err error) { done(err) })
		})
		w.Do("clinic", func(n *node.Node, now time.Duration) { _, stored, _ = n.Row(now, put.Key) })
		return stored, err
	}
	reused := keyed
	reused.Body = []byte("other")
	for i, c := range []struct {
		value  int
		offer  mail.Offer
		stored bool
		err    error
	}{{state.MaxValue + 1, keyed, false, state.ErrTooLarge}, {1, keyed, true, nil}, {1, keyed, false, nil}, {1, reused, false, mail.ErrKeyReused}} {
		if stored, err := send(lineOf(fmt.Sprint(i), make([]byte, c.value)), c.offer); stored != c.stored || !errors.Is(err, c.err) {
			t.Error(i, stored, err)
		}
	}
	if w.Run(time.Minute); len(w.Inbox("home")) != 1 {
		t.Error(w.Inbox("home"))
	}
}

func TestShortMailPassesLargeRowsOnASlowLink(t *testing.T) {
	t.Parallel()
	second := lineOf("second", nil)
	for _, later := range []state.Change{{}, {Delete: []state.Range{state.Prefix(lineOf("sec", nil).Key)}}, {Put: []state.Put{second}}} {
		overtakes := later.Delete != nil || later.Put != nil
		net, photo := slowHome(t, 1, false)
		var results []error
		net.Do("home", func(n *node.Node, now time.Duration) {
			for _, name := range []string{"first", "second"} {
				n.Commit(now, state.Change{Put: []state.Put{lineOf(name, photo.Body)}}, func(err error) { results = append(results, err) })
			}
			n.Commit(now, later, func(error) {})
		})
		for range 16 {
			deliver(t, net, "hub", "home", 20*time.Second)
			net.Run(10 * time.Second)
		}
		if len(results) != 2 || results[0] != nil || !errors.Is(results[1], map[bool]error{true: state.ErrOvertaken}[overtakes]) {
			t.Fatal(results)
		}
		net.Kill("home")
		net.Wipe("home")
		net.Start("home")
		net.Run(10 * time.Minute)
		net.Do("home", func(n *node.Node, now time.Duration) {
			rows, err := n.Rows(now, lineOf("", nil).Key)
			if err != nil || len(rows) != 2-len(later.Delete) || !bytes.Equal(rows[0].Value, photo.Body) || later.Put != nil && len(rows[1].Value) > 0 {
				t.Error(len(rows), err)
			}
		})
	}
}

func TestAReaderThatIsAddedAgainOnAnImageOutlastsTheRemovalThatThisLacks(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 100_000)
	for _, name := range []identity.Name{"again", "moved"} {
		w.addReader(name)
	}
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Run(time.Minute)
	w.Snapshot("clinic")
	for _, name := range []identity.Name{"again", "moved"} {
		w.removeReader(name)
	}
	w.Cut("clinic", "c1")
	w.IgnoreOutcomes("clinic")
	w.lose("clinic", w.RollbackImage)
	w.addReader("again")
	w.takesJust("moved", "m1")
	w.Restore("clinic", "c1")
	w.Run(2 * time.Minute)
	if states := w.readerStates(); len(states) != 1 || states[0].Name != "again" {
		t.Error(states)
	}
}

// The image is of a running node. That boot has ended before any on the image begins, so all that it wrote is earlier.
// One that began after the image was made could have run later, on a second disk.
func TestARemovalOnAnImageCoversTheRestOfTheImagesBoot(t *testing.T) {
	t.Parallel()
	for _, sameBoot := range []bool{true, false} {
		w, ana := twoTowns(t, 1, 1, 100_000), mail.Person{Name: "ana", Tray: 0xab}
		w.adds(ana, nil)
		w.Run(time.Minute)
		if w.Snapshot("clinic"); !sameBoot {
			w.lose("clinic")
		}
		w.become(resumption, "delivered", w.accept(forPerson("ana", "m1", 0)).ID)
		w.Cut("clinic", "c1")
		w.IgnoreOutcomes("clinic")
		w.lose("clinic", w.RollbackImage)
		w.lose("clinic")
		w.finish(func(n *node.Node, now time.Duration, done func(error)) { n.People().Remove(now, ana, done) })
		w.lose("clinic")
		w.Restore("clinic", "c1")
		for range 2 {
			w.Run(2 * time.Minute)
			w.Do("clinic", func(n *node.Node, now time.Duration) {
				if all, err := n.People().All(now); err != nil || (len(all) == 0) != sameBoot || n.Tray(ana.Tray).Empty() != sameBoot {
					t.Errorf("same boot %v: it lists %v; %v", sameBoot, all, err)
				}
			})
			w.trims("clinic")
			w.lose("clinic", w.Wipe)
		}
	}
}

func TestReadersOfFormat5KeepTheirPlaces(t *testing.T) {
	t.Parallel()
	w, ana := twoTowns(t, 1, 2, 100_000), mail.Person{Name: "ana", Tray: 0xab}
	w.adds(ana, nil)
	w.become(resumption, "delivered", w.write(0, "m1", "m2", "m3")...)
	note := func(name, cursor string) mail.Note {
		return mail.Note{Key: mail.ReaderNotes.Of(name), Data: []byte(name + " " + cursor)}
	}
	w.Run(time.Second)
	w.finish(func(n *node.Node, now time.Duration, done func(error)) {
		_, first, _ := n.Inbox(now, "", 1)
		_, second, _ := n.Inbox(now, "", 2)
		n.ChangeNotes(now, nil, []mail.Note{note("//", ""), note("idle", first), note("pager", first), note("old", ""), note("gone", ""), note("ab/phone", "")}, func(error) {})
		n.ChangeNotes(now, []mail.NoteKey{note("old", "").Key}, []mail.Note{note("pager", second+" notifies")}, done)
	})
	w.lose("clinic")
	w.takesJust("pager", "m3")
	if err := w.removeReader("gone"); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		var got string
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			hers, _ := readers.OfTray(n, ana.Tray).States(now)
			for _, s := range append(hers, w.readerStates()...) {
				got += fmt.Sprint(s.Name, ":", s.Messages, " ")
			}
		})
		if got != "phone:0 idle:2 pager:0 " {
			t.Fatal(got)
		}
		w.churnClinic()
		w.lose("clinic", w.Wipe)
	}
}

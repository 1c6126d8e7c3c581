package migrate_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/node"
)

func TestNodesUpgradeInAnyOrder(t *testing.T) {
	for seed := range 12 {
		w, dice := newTown(t, seed), rand.New(rand.NewPCG(uint64(seed), 0))
		for _, i := range dice.Perm(len(all)) {
			w.start(all[i])
			w.Run([]time.Duration{0, 3 * time.Second, time.Minute}[dice.IntN(3)])
		}
		w.expectEverything([]int{1, 3, 100}[seed%3])
	}
}

func TestTheFirstNodeToUpgradeServesItsMailAndKeepsItsOldStore(t *testing.T) {
	w := newTown(t, 1)
	w.start(clinic)
	w.Run(time.Minute)
	for cursor, want := range story.Nodes[fixture.Clinic].Inbox {
		w.expect("the inbox", w.read(clinic, format1.Inbox, &reader{cursor: cursor}, 2), messageLines(want))
	}
	if unread := w.Node(clinic).Status().Mail.Unread; !w.HasFormat1(clinic) || unread != len(w.inbox(clinic)) {
		t.Errorf("old store %v, %d unread", w.HasFormat1(clinic), unread)
	}
}

func TestAPowerCutAtEachWrite(t *testing.T) {
	long.Test(t)
	for _, name := range []identity.Name{clinic, shelter, mast} {
		for write, more := 1, true; more; write++ {
			t.Run(fmt.Sprint(name, "/", write), func(t *testing.T) {
				w := newTown(t, write)
				w.start(all...)
				more = w.runToWrite(name, write)
				for range 1 + write%3 { // each keeps some of the records in flight
					w.Kill(name)
					w.Start(name)
					w.runToWrite(name, 1)
				}
				w.expectEverything(100)
			})
		}
	}
}

// The node may have lost its disk before it converted anything, or when friends had some or all of the new log.
func TestALostDiskAtEachWrite(t *testing.T) {
	long.Test(t)
	for _, name := range []identity.Name{clinic, shelter} {
		for write, more := 0, true; more; write++ {
			for _, later := range []time.Duration{0, 30 * time.Millisecond, 200 * time.Millisecond} {
				t.Run(fmt.Sprint(name, "/", write, "/", later), func(t *testing.T) {
					w, r := newTown(t, write), &reader{}
					w.start(all...)
					more = w.runToWrite(name, write)
					w.Run(later)
					w.readPage(clinic, format1.Inbox, r, 1+write*3)
					w.wipe(name)
					w.expectTrueOutcomes(r)
					w.expectKeys()
					w.expectNewMail()
				})
			}
		}
	}
}

// expectTrueOutcomes is for a loss. The clinic's reader has all that was unread, and each letter once if it is
// delivered. A letter may be unknown only if the clinic is in a new era, and may then have arrived once.
func (w town) expectTrueOutcomes(r *reader) {
	w.Helper()
	w.Run(patience)
	got, want := w.read(clinic, format1.Inbox, r, 100), messageLines(story.Nodes[fixture.Clinic].Inbox[""])
	w.expectFate(ids(story.Taken), mail.Delivered, "")
	for _, m := range story.Unsent {
		o, l := w.sent(shelter, m.ID), line(m.ID, m.Body)
		if o.State == mail.Delivered || o.Reason == mail.Unknown && slices.Contains(got, l) {
			want = append(want, l)
		} else if o.Reason != mail.Unknown {
			w.Fatalf("%s is %s %s", m.Body, o.State, o.Reason)
		}
	}
	w.expect("the inbox", got, want)
}

func TestASenderThatLostItsDiskSendsWhatItsFriendsHeld(t *testing.T) {
	w := newTown(t, 1)
	w.Wipe(shelter)
	w.start(shelter, clinic, mast)
	w.Run(time.Minute)
	if w.Node(shelter).Status().Mail.CaughtUp {
		t.Fatal("it opened while a friend still ran format 1")
	}
	w.start(farm)
	w.expectTrueOutcomes(&reader{})
	w.expectFate(ids(story.Unsent), mail.Delivered, "")
}

func TestAPowerCutOrALostDiskAtEachWriteOfACatchUpFromOldCopies(t *testing.T) {
	long.Test(t)
	for write, more := 1, true; more; write++ {
		for _, lost := range []bool{false, true} {
			w := newTown(t, write)
			w.Wipe(clinic)
			w.start(all...)
			more = w.runToWrite(clinic, write)
			w.Kill(clinic)
			if lost {
				w.Wipe(clinic)
			}
			w.Start(clinic)
			w.expectTrueOutcomes(&reader{})
		}
	}
}

func TestDamageThatComesAfterTheNewStoreIsBegunIsNoticed(t *testing.T) {
	w, file := newTown(t, 1), storeOf(clinic)
	w.put(clinic, file)
	copy(file, bytes.ReplaceAll(file, []byte("from the farm"), []byte("FROM THE FARM")))
	w.start(all...)
	w.expectTrueOutcomes(&reader{})
}

func TestADamagedStoreIsMadeWholeFromFriends(t *testing.T) {
	for name, text := range map[identity.Name]string{clinic: "urgent and unread!", shelter: "page: unsent"} {
		w := newTown(t, 1)
		w.put(name, bytes.ReplaceAll(storeOf(name), []byte(text), []byte(strings.ToUpper(text))))
		w.start(name)
		w.Run(time.Minute)
		if w.Node(name).Status().Mail.CaughtUp {
			t.Fatal("it opened on a damaged store")
		}
		w.start(all...)
		w.expectTrueOutcomes(&reader{})
		if name == shelter {
			w.expectEverything(100)
		}
	}
}

// A node that restarts after its friends were upgraded hears none of them.
func TestANodeThatLastStartedAloneLosesNothing(t *testing.T) {
	w := newTown(t, 1)
	w.put(clinic, fixture.Format1.File(fixture.DoubtFile))
	w.start(all...)
	w.expectEverything(100)
}

func TestDeadlinesGoOnAndLettersCanBeCancelled(t *testing.T) {
	w := newTown(t, 1)
	w.SetClock(shelter, story.Ended.Add(mail.MaxDeadline-3*time.Minute), false)
	w.start(shelter, mast, farm)
	w.Run(time.Minute)
	w.expectFate(ids(story.Unsent), mail.Pending, "")
	for id, want := range map[string]mail.State{story.Unsent[1].ID: mail.Failed, story.Keyed[0].ID: mail.Delivered} {
		var got mail.Outcome
		w.Do(shelter, func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(o mail.Outcome, _ error) { got = o }) })
		w.Run(time.Second)
		if got.State != want {
			t.Errorf("a cancel got %+v", got)
		}
	}
	w.Run(2 * time.Minute)
	w.expectFate(ids(story.Unsent), mail.Failed, mail.Unconfirmed)
	w.start(clinic)
	w.Run(patience)
	w.expectFate(ids(story.Unsent), mail.Failed, mail.Expired)
	w.expectFate(ids(story.Taken), mail.Delivered, "")
}

func (w town) parcelsAt(holder identity.Name) (count int) {
	d := w.Disk(holder)
	for _, log := range d.Logs() {
		for index, next := d.Span(log); log != disk.Own && index < next; index++ {
			if m, err := keeper.ParseMessage(d.Read(log, index)); err == nil && keeper.IsParcel(m.Run.Mark) {
				count++
			}
		}
	}
	return count
}

func TestOldCopiesStayUntilTheirOwnerHasRefilledThem(t *testing.T) {
	w := newTown(t, 1)
	w.start(mast, farm)
	w.Run(time.Minute)
	if w.parcelsAt(mast) == 0 {
		t.Fatal("the copies are gone too soon")
	}
	w.start(all...)
	w.Run(time.Minute)
	for _, name := range all {
		if n := w.parcelsAt(name); n > 0 {
			t.Errorf("%s still has %d parcels", name, n)
		}
	}
	for _, name := range all {
		w.wipe(name)
		w.Run(patience)
	}
	w.expectEverything(100)
}

func TestAcknowledgementsOfEveryKindOfCursorHold(t *testing.T) {
	for _, cursor := range slices.AppendSeq([]string{"one page", "all"}, maps.Keys(story.Nodes[fixture.Clinic].Inbox)) {
		w, r := newTown(t, 1), &reader{}
		w.start(all...)
		w.Run(patience)
		switch cursor {
		case "":
			continue
		case "one page":
			w.readPage(clinic, format1.Inbox, r, 3)
		case "all":
			w.read(clinic, format1.Inbox, r, 100)
		default:
			r.cursor = cursor
		}
		want := w.read(clinic, format1.Inbox, &reader{cursor: r.cursor}, 100)
		w.ack(clinic, r.cursor)
		w.expect("after the acknowledgement", w.inbox(clinic), want)
		w.Run(5 * time.Second)
		w.wipe(clinic)
		w.Run(patience)
		w.expect("after a lost disk", w.inbox(clinic), want)
		w.expectKeys()
	}
}

func TestThePastOutlivesTrimsAndItsRoomComesBack(t *testing.T) {
	w := newTown(t, 1)
	w.start(all...)
	w.Run(patience)
	for range 10 { // bodies that die at the sender
		w.offer(shelter, mail.Offer{To: mast, Body: make([]byte, mail.MaxBody)})
		w.Run(5 * time.Second)
	}
	hasLongBody := func() (found bool) {
		for index, next := w.Disk(clinic).Span(disk.Own); index < next; index++ {
			found = found || bytes.Contains(w.Disk(clinic).Read(disk.Own, index), []byte("a long body"))
		}
		return found
	}
	had, r := hasLongBody(), &reader{}
	for !strings.Contains(strings.Join(r.lines, ""), "a long body") {
		w.readPage(clinic, format1.Inbox, r, 1)
	}
	want := w.read(clinic, format1.Inbox, &reader{cursor: r.cursor}, 100)
	w.ack(clinic, r.cursor)
	for range 3 { // and outcomes that live at the clinic, with bodies that die
		w.offer(clinic, mail.Offer{To: mast, Body: make([]byte, mail.MaxBody)})
		w.Run(5 * time.Second)
	}
	for _, name := range []identity.Name{clinic, shelter} {
		if first, _ := w.Disk(name).Span(disk.Own); first == 1 {
			t.Fatalf("%s has not trimmed its log", name)
		}
		w.expect("the inbox", w.inbox(clinic), want)
		w.wipe(name)
		w.Run(patience)
	}
	w.expect("the inbox", w.inbox(clinic), want)
	w.expectKeys()
	if !had || hasLongBody() {
		t.Errorf("the long body was in the log: %v, and is: %v", had, hasLongBody())
	}
}

// The sender has no record of the key, so only the destination's old one stops the repeat.
func TestARepeatFromASenderThatLostEverythingIsNotShownAgain(t *testing.T) {
	w := newTown(t, 1)
	for _, name := range []identity.Name{shelter, mast, farm} {
		w.Wipe(name)
	}
	w.start(all...)
	w.Run(patience)
	before, o := w.inbox(clinic), story.Keyed[0]
	w.offer(shelter, mail.Offer{To: clinic, Body: []byte(o.Body), IdempotencyKey: o.Key})
	w.Run(patience)
	w.expectFate([]string{o.ID}, mail.Delivered, "")
	w.expect("the inbox", w.inbox(clinic), before)
}

func TestAFullDiskHoldsUpTheConversionAndSaysSo(t *testing.T) {
	w := newTown(t, 1)
	w.Disk(clinic).SetFree(-disk.FullReserve + 40<<10)
	w.start(all...)
	w.Run(patience)
	if closed := w.Node(clinic).Status().Mail.Closed; closed == nil || !strings.Contains(closed.Cause, "no room") || !w.HasFormat1(clinic) {
		t.Fatalf("closed: %v", closed)
	}
	w.SetDiskFull(clinic, false)
	w.expectEverything(100)
}

func TestAForgedCursorIsRefused(t *testing.T) {
	w, r := newTown(t, 1), &reader{}
	w.start(all...)
	w.Run(patience)
	w.readPage(clinic, format1.Inbox, r, 1)
	w.Do(clinic, func(n *node.Node, now time.Duration) {
		_, _, other := n.Outcomes(now, r.cursor, 1)
		_, _, changed := n.Inbox(now, r.cursor[:4]+"Z"+r.cursor[5:], 1)
		if !errors.Is(other, mail.ErrBadCursor) || !errors.Is(changed, mail.ErrBadCursor) {
			t.Error(other, changed)
		}
	})
}

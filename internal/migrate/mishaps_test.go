package migrate_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/node"
)

var oldInbox = story.Nodes[fixture.Clinic].Inbox[""]

// upgraded returns a town in which all is over.
func upgraded(t *testing.T) town {
	w := newTown(t, 1)
	w.start(all...)
	w.Run(patience)
	return w
}

// early is like entries, but the first sorts before all of the fixture's.
func early(count int) ([]client.Message, []format1.Record) {
	unread, inbox := entries(count, 10)
	inbox[0].Key = "fi" + string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 5), 1))
	return unread, inbox
}

func TestAStoreThatTurnsUpLaterIsMergedForEveryReader(t *testing.T) {
	unread, inbox := early(3)
	for _, beside := range []bool{false, true} {
		w, r := upgraded(t), &reader{}
		had := slices.Clone(w.read(clinic, format1.Inbox, r, 100))
		w.ack(clinic, r.cursor)
		w.Run(5 * time.Second)
		if beside {
			w.Kill(clinic)
			w.SetFormat1(clinic, w.reader(storeOf(clinic), inbox...))
			w.Start(clinic)
		} else {
			w.putBack(clinic, storeOf(clinic), inbox...)
		}
		w.Run(patience)
		w.ack(clinic, r.cursor)
		w.expect("the reader's mail", w.read(clinic, format1.Inbox, r, 2), append(had, messageLines(unread)...))
		w.wipe(clinic)
		w.Run(patience)
		w.expect("the inbox", w.inbox(clinic), messageLines(unread))
		w.expectNewMail()
	}
}

func TestTheLettersOfAStoreThatTurnsUpLaterAreSentIfThatKeepsTheOrder(t *testing.T) {
	unsent, outbox := letters(3, 10)
	for _, since := range []identity.Name{mast, clinic} {
		w, r := upgraded(t), &reader{}
		w.offer(shelter, mail.Offer{To: since})
		w.Run(5 * time.Second)
		inbox, told := w.inbox(clinic), len(w.read(shelter, format1.Outcomes, r, 100))
		w.putBack(shelter, storeOf(shelter), outbox...)
		w.Run(patience)
		if since == clinic {
			w.expectFate(ids(unsent), mail.Failed, mail.Expired)
		} else {
			w.expectFate(ids(unsent), mail.Delivered, "")
			inbox = append(inbox, messageLines(unsent)...)
		}
		w.expect("the inbox", w.inbox(clinic), inbox)
		for _, line := range w.read(shelter, format1.Outcomes, r, 100)[told:] {
			if id, _, _ := strings.Cut(line, " "); !slices.Contains(ids(unsent), id) {
				t.Error("it is told again:", line)
			}
		}
	}
}

// older is the clinic's store as it was before it took any mail. Nothing in it shows that it is old.
func older() *format1.Store {
	file, s := storeOf(clinic), &format1.Store{Sum: 1}
	format1.Walk(bytes.NewReader(file), int64(len(file)), func(rec format1.Record) {
		if rec.Key == "fl" || rec.Key == "kl" {
			_ = s.Add(rec, true) // they are intact
		}
	})
	s.Boots = []format1.Position{{Boot: s.Boots[0].Boot, N: 1}}
	return s
}

func TestFriendsCopiesAreConvertedIfTheStoreMayLackWhatTheyHave(t *testing.T) {
	for name, mishap := range map[string]func(w town){
		"the first version ran on an empty disk": func(w town) { w.put(clinic, fixture.Format1.File(fixture.WipedFile)) },
		"the store is old":                       func(w town) { w.PutFormat1(clinic, older) },
		"the store is taken away":                func(w town) { w.SetFormat1(clinic, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 1)
			mishap(w)
			w.start(clinic)
			w.Run(patience)
			if open := w.Node(clinic).Status().Mail.CaughtUp; open != (name == "the store is old") {
				t.Errorf("with no friend it is open: %v", open)
			}
			r := &reader{}
			w.readPage(clinic, format1.Inbox, r, 100)
			w.start(all...)
			w.expectTrueOutcomes(r)
			w.expectFate([]string{story.Overdue}, mail.Failed, mail.Unknown) // friends may not have had all
			w.expectNewMail()
		})
	}
}

func TestAStoreFromAnEmptyDiskLeavesLaterMailAlone(t *testing.T) {
	w := upgraded(t)
	w.expectNewMail()
	want := w.inbox(clinic)
	w.Kill(clinic)
	w.put(clinic, fixture.Format1.File(fixture.WipedFile))
	w.Start(clinic)
	w.Run(patience)
	w.expect("the inbox", w.inbox(clinic), want)
}

func TestTheCopyOfAFriendThatWasNotAskedIsConvertedWhenItComes(t *testing.T) {
	w, r := newTown(t, 1), &reader{}
	w.Wipe(clinic)
	w.Wipe(mast)
	w.VouchForFormat1(shelter) // the only friend with its copy is off
	w.start(clinic, mast, shelter)
	w.Run(patience)
	if err := w.GiveUp(clinic, farm); err != nil {
		t.Fatal(err)
	}
	w.Run(patience)
	if w.readPage(clinic, format1.Inbox, r, 100); r.cursor == "" {
		t.Fatal("it has not opened")
	}
	w.start(farm)
	w.Run(2 * patience)
	w.ack(clinic, r.cursor)
	had := len(r.lines)
	w.expect("what the reader gets now", w.read(clinic, format1.Inbox, r, 100)[had:], messageLines(oldInbox))
}

func TestAFriendKeepsItsOldCopyWhileTheNewOneDoesNotFit(t *testing.T) {
	w := newTown(t, 1)
	w.SetCopyLimit(mast, 3*48<<10)
	w.SetCopyLimit(farm, 3*48<<10)
	w.start(all...)
	w.Run(2 * patience)
	if !w.HasFormat1(clinic) {
		t.Error("the old store has gone")
	}
	want := w.inbox(clinic)
	w.wipe(clinic)
	w.Run(2 * patience)
	r := &reader{}
	w.expect("the inbox", w.read(clinic, format1.Inbox, r, 100), want)
	w.ack(clinic, r.cursor)
	if !w.RunUntil(2*patience, func() bool { return w.parcelsAt(mast)+w.parcelsAt(farm) == 0 }) {
		t.Error("the old copies stay when the mail has been read")
	}
}

// behind is a ledger that has had a keeper, and whose roster has leapt, as after a first start with a friend away.
var behind = format1.Record{Key: "kl", Value: slices.Concat(make([]byte, 11), binary.AppendUvarint(nil, 1<<12), []byte{2, 1, 0, 0})}

func TestAStoreThatFriendsConfirmMakesNothingUnknown(t *testing.T) {
	for _, friends := range [][]identity.Name{{mast, farm}, {mast}} {
		w := newTown(t, 1)
		w.put(clinic, fixture.Format1.File(fixture.DoubtFile), behind)
		w.start(append(friends, clinic, shelter)...)
		w.Run(2 * patience)
		w.expectFate(ids(slices.Concat(story.Taken, story.Unsent)), mail.Delivered, "")
		w.expect("the inbox", w.inbox(clinic), messageLines(oldInbox, story.Unsent))
		w.start(farm)
		w.Run(patience)
		w.expectNewMail()
	}
}

func TestAnOldLossMakesUnknownOnlyWhatMayHaveArrivedBeforeIt(t *testing.T) {
	const owned, lost = 7<<22 + 2, 9<<22 + 2
	list, outbox := letters(2, 10)
	for n, era := range []uint64{lost, owned} {
		note := binary.BigEndian.AppendUint64(append([]byte("\x06clinic\x00"), byte(n+1)), era)
		outbox = append(outbox, record("fn", uint64(n+1), append(note, make([]byte, 2+9)...)))
	}
	// A lineage that has lost history, and owns one era.
	lineage := slices.Concat([]byte{1}, make([]byte, 8), []byte{0, 1, 1}, binary.BigEndian.AppendUint64(nil, owned), []byte{0})
	w := newTown(t, 1)
	w.put(shelter, storeOf(shelter), outbox...)
	w.put(clinic, storeOf(clinic), format1.Record{Key: "fl", Value: lineage})
	w.start(all...)
	w.Run(patience)
	w.expectFate([]string{story.Unsent[0].ID, story.Overdue, list[0].ID}, mail.Failed, mail.Unknown)
	// The last of the fixture's letters were written down as never having left.
	w.expectFate(ids(slices.Concat(story.Taken, story.Unsent[1:], list[1:])), mail.Delivered, "")
	w.expect("the inbox", w.inbox(clinic), messageLines(oldInbox, story.Unsent[1:], list[1:]))
	w.expectNewMail()
}

// A letter that is in a hole of the new log comes back from the old store, in front of those that were accepted since.
func TestALetterThatIsConvertedAgainGoesBeforeNewOnes(t *testing.T) {
	unsent, outbox := letters(8, 30_000)
	for seed := range 8 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newTown(t, seed)
			w.put(shelter, storeOf(shelter), outbox...)
			w.slowLinks(shelter, 128)
			w.start(shelter, mast, farm)
			w.Run(time.Duration(seed) * time.Second)
			a := w.offer(shelter, mail.Offer{To: clinic, Body: []byte("new")})
			w.putBack(shelter, storeOf(shelter), outbox...)
			w.Run(patience)
			w.start(clinic)
			w.Run(2 * patience)
			w.expect("the inbox", w.inbox(clinic), append(messageLines(oldInbox, story.Unsent, unsent), line(a.ID, []byte("new"))))
		})
	}
}

// Format 1 sent no such mark with a letter, and stored none with an entry.
func TestLimitEarlierReleasesUrgentMailOfFormat1IsKeptAndNoneIsMarked(t *testing.T) {
	upgraded(t).Do(clinic, func(n *node.Node, now time.Duration) {
		page, _, err := n.Inbox(now, "", 100)
		if i := slices.IndexFunc(page, func(m mail.Message) bool { return string(m.Body) == "urgent and unread!" }); err != nil || i < 0 ||
			slices.ContainsFunc(page[:i+1], func(m mail.Message) bool { return m.Urgent }) {
			t.Error("it is missing, or some is marked urgent", err)
		}
	})
}

// withoutItsDisk has a node convert its store alone, and then its friends' copies, since its disk is not mounted.
// It returns a way to give the disk back.
func (w town) withoutItsDisk(name identity.Name, more []format1.Record) (mount func()) {
	w.put(name, storeOf(name), more...)
	w.start(name)
	w.Run(patience)
	w.Snapshot(name)
	w.wipe(name)
	w.start(mast, farm)
	w.Run(patience)
	return func() {
		w.Kill(name)
		w.Rollback(name)
		w.SetFormat1(name, w.reader(storeOf(name), more...))
		w.Start(name)
		w.Run(patience)
	}
}

func TestEntriesOfAConversionThatTurnsUpLaterReachEveryReader(t *testing.T) {
	unread, inbox := early(3)
	w, r := newTown(t, 1), &reader{}
	mount := w.withoutItsDisk(clinic, inbox)
	w.read(clinic, format1.Inbox, r, 100)
	mount()
	w.ack(clinic, r.cursor)
	w.readPage(clinic, format1.Inbox, r, 1)
	for range 3 { // so that the log is trimmed
		w.offer(clinic, mail.Offer{To: mast, Body: make([]byte, mail.MaxBody)})
		w.Run(5 * time.Second)
	}
	w.wipe(clinic)
	w.Run(patience)
	w.expect("the reader's mail", w.read(clinic, format1.Inbox, r, 100), messageLines(oldInbox, unread))
}

func TestLettersOfAConversionThatTurnsUpLaterKeepTheirOrder(t *testing.T) {
	unsent, outbox := letters(3, 10)
	w := newTown(t, 1)
	w.withoutItsDisk(shelter, outbox)()
	w.start(clinic)
	w.Run(patience)
	w.expect("the inbox", w.inbox(clinic), messageLines(oldInbox, story.Unsent, unsent))
	w.expectFate(ids(slices.Concat(story.Taken, story.Unsent, unsent)), mail.Delivered, "")
}

// A node cannot tell a disk that is lost from one that will be mounted later, so it does not wait for that.
func TestLimitLostPlaceMailOnADiskThatIsMountedLateFailsOnceItIsPassed(t *testing.T) {
	unsent, outbox := letters(3, 10)
	w := newTown(t, 1)
	mount := w.withoutItsDisk(shelter, outbox)
	w.start(clinic)
	w.offer(shelter, mail.Offer{To: clinic})
	w.Run(patience)
	mount()
	w.expectUnsent(unsent, mail.Expired)
}

func TestAStoreThatIsMovedDuringTheUpgradeMakesNothingUnknown(t *testing.T) {
	for _, ran := range []time.Duration{0, patience} {
		w := newTown(t, 1)
		w.start(clinic)
		w.Run(ran)
		w.Kill(clinic)
		w.Snapshot(clinic)
		w.Rollback(clinic)
		w.SetFormat1(clinic, w.reader(storeOf(clinic)))
		w.start(all...)
		w.expectEverything(100)
	}
}

// displace has a friend's copy for the clinic name another position than the one that it had come to.
func (w town) displace(holder identity.Name, at format1.Position) {
	w.PutFormat1(holder, func() *format1.Store {
		s := w.reader(storeOf(holder))()
		s.Copies[clinic].At = at
		return s
	})
}

func (w town) hasBatches(holder, owner identity.Name) bool {
	d := w.Disk(holder)
	for index, next := d.Span(string(owner)); index < next; index++ {
		if m, err := keeper.ParseMessage(d.Read(string(owner), index)); err == nil && m.Verb == keeper.Batch && !keeper.IsParcel(m.Run.Mark) {
			return true
		}
	}
	return false
}

// forgottenBoot has left the ledger, which lists only the last 16.
var forgottenBoot = format1.Position{Boot: 1, N: 1}

func TestACopyThatAddsNothingMakesNothingUnknown(t *testing.T) {
	for name, begin := range map[string]func(w town){
		"it comes with the others": func(w town) {},
		"it comes once the store is removed": func(w town) {
			w.start(clinic, mast)
			w.RunUntil(patience, func() bool { return !w.HasFormat1(clinic) })
		},
		"it comes while a friend is refilled": func(w town) {
			w.slowLinks(clinic, 128)
			w.start(clinic, mast)
			if !w.RunUntil(patience, func() bool { return w.hasBatches(mast, clinic) }) || w.parcelsAt(mast) == 0 {
				w.Fatal("the friend is not half refilled")
			}
			w.Kill(mast)
			w.start(farm)
			w.Run(patience)
		},
		"it comes before the conversion": func(w town) {
			w.Snapshot(clinic)
			w.Rollback(clinic)
			w.SetFormat1(clinic, w.reader(storeOf(clinic)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 1)
			w.displace(farm, forgottenBoot)
			begin(w)
			w.start(clinic, mast, farm)
			w.Run(patience)
			w.start(shelter)
			w.expectEverything(100)
		})
	}
}

// Format 2 did not note how far a copy had come.
func TestCopiesWithNoPositionConfirmAStoreThatOnceStartedAlone(t *testing.T) {
	w := newTown(t, 1)
	w.put(clinic, fixture.Format1.File(fixture.DoubtFile), behind)
	w.displace(mast, format1.Position{})
	w.displace(farm, format1.Position{})
	w.start(all...)
	w.expectEverything(100)
}

func TestAStaleCopyClosesNoNode(t *testing.T) {
	w := newTown(t, 1)
	w.displace(farm, forgottenBoot)
	w.start(clinic, farm)
	w.Run(2 * patience)
	w.expect("the inbox", w.inbox(clinic), messageLines(oldInbox))
}

// unreadStore has the shelter go on without a store that gives read errors, and has letters that no friend holds.
// It returns those, and a way to end the errors.
func (w town) unreadStore() (unsent []client.Message, mend func()) {
	unsent, outbox := letters(3, 10)
	w.PutFormat1(shelter, func() *format1.Store {
		return &format1.Store{Damage: "unreadable", Damaged: true, Failure: errors.New("unreadable")}
	})
	w.start(all...)
	w.Run(patience)
	return unsent, func() {
		w.Kill(shelter)
		w.SetFormat1(shelter, w.reader(storeOf(shelter), outbox...))
		w.Start(shelter)
		w.Run(patience)
	}
}

func TestALetterInAStoreThatMayYetBeReadIsNotUnknown(t *testing.T) {
	w := newTown(t, 1)
	unsent, mend := w.unreadStore()
	w.expectFate(ids(story.Unsent), mail.Delivered, "")
	w.Do(shelter, func(n *node.Node, now time.Duration) {
		if o, err := n.Sent(now, unsent[0].ID); !errors.Is(err, mail.ErrCatchingUp) {
			t.Errorf("it is %+v, %v", o, err)
		}
	})
	mend()
	w.expectFate(ids(unsent), mail.Delivered, "")
}

func TestLimitLostPlaceLettersInAStoreThatIsReadLateExpireOnceTheyArePassed(t *testing.T) {
	w := newTown(t, 1)
	unsent, mend := w.unreadStore()
	w.offer(shelter, mail.Offer{To: clinic})
	w.Run(patience)
	mend()
	w.expectUnsent(unsent, mail.Expired)
}

func TestAnotherNodesStoreIsNotShownWhileNoFriendIsInReach(t *testing.T) {
	w := newTown(t, 1)
	w.put(shelter, storeOf(clinic))
	w.start(shelter)
	w.Run(patience)
	w.expect("the inbox", w.inbox(shelter), nil)
}

func TestAnotherNodesStoreIsNotShownBesideAFriendWithNoCopy(t *testing.T) {
	w := newTown(t, 1)
	w.put(shelter, storeOf(clinic))
	w.Wipe(mast)
	w.start(shelter, mast)
	w.Run(patience)
	w.expect("the inbox", w.inbox(shelter), nil)
}

func TestAStoreWithACopyForNoFriendWaitsForAFriendsProof(t *testing.T) {
	w := newTown(t, 1)
	w.PutFormat1(farm, func() *format1.Store {
		s := w.reader(storeOf(farm))()
		s.Holds = append(s.Holds, "school")
		return s
	})
	w.start(farm)
	w.Run(patience)
	if closed := w.Node(farm).Status().Mail.Closed; closed == nil || !strings.Contains(closed.Cause, "school, which is no friend") {
		t.Fatal(closed)
	}
	w.start(clinic, shelter, mast)
	w.expectEverything(100)
}

func TestANodeThatHasHadNoMailTakesNoStrangersStore(t *testing.T) {
	_, selfs := unpack(t, fixture.Format1)
	for _, beside := range []bool{false, true} {
		w := darkTown(t, 1, story, selfs)
		w.start(all...)
		w.Run(patience)
		if beside {
			w.Kill(shelter)
			w.SetFormat1(shelter, w.reader(storeOf(clinic)))
			w.Start(shelter)
		} else {
			w.putBack(shelter, storeOf(clinic))
		}
		for boot := range 2 {
			w.Run(patience)
			if closed := w.Node(shelter).Status().Mail.Closed; closed == nil || !strings.Contains(closed.Cause, "another node's") {
				t.Fatalf("beside the new store: %v; at boot %d it says %v", beside, boot, closed)
			}
			w.Kill(shelter)
			w.Start(shelter)
		}
	}
}

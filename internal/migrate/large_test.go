package migrate_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// The fixture is converted in one write. These tests add records to it, of a boot that is later than all of its own.
const lateBoot = 1 << 63

func record(prefix string, n uint64, value []byte) format1.Record {
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(prefix), lateBoot), n)
	return format1.Record{Key: string(key), Value: value, Source: bytes.NewReader(value)}
}

func late(from identity.Name, n uint64, size int) client.Message {
	return client.Message{ID: format1.ID{Position: format1.Position{Boot: lateBoot, N: n}}.Text(from), Body: fmt.Appendf(nil, "%-*d", size, n)}
}

// letters are the shelter's to the clinic.
func letters(count, size int) ([]client.Message, []format1.Record) {
	return lettersTo(clinic, count, size)
}

func lettersTo(to identity.Name, count, size int) (list []client.Message, records []format1.Record) {
	for n := uint64(1); n <= uint64(count); n++ {
		m, b := late(shelter, n, size), wire.AppendBytes(nil, to)
		for _, v := range []uint64{n, uint64(mail.MaxDeadline.Milliseconds()), uint64(mail.MaxDeadline.Milliseconds()), 0, uint64(story.Ended.UnixMilli()), 0} {
			b = binary.AppendUvarint(b, v) // number, deadline, lifetime, flags, time of day, no tag
		}
		list, records = append(list, m), append(records, record("fm", n, append(b, m.Body...)))
	}
	return list, records
}

// entries are from the mast.
func entries(count, size int) (list []client.Message, records []format1.Record) {
	for n := uint64(1); n <= uint64(count); n++ {
		m, b := late(mast, n, size), format1.Position{Boot: lateBoot, N: n}.Append(wire.AppendBytes(nil, mast))
		list, records = append(list, m), append(records, record("fi", n, append(append(b, 0, byte(n), 1), m.Body...)))
	}
	return list, records
}

func TestALongConversionGoesOnAfterEachPowerCut(t *testing.T) {
	long.Test(t)
	unsent, outbox := letters(40, 60_000)
	unread, inbox := entries(40, 60_000)
	for seed := range 4 {
		w := newTown(t, seed)
		w.put(shelter, storeOf(shelter), outbox...)
		w.put(clinic, storeOf(clinic), inbox...)
		w.start(mast, farm)
		for _, name := range []identity.Name{clinic, shelter} {
			cuts := 0
			for w.Start(name); w.runToWrite(name, 1+seed%2) && !w.Node(name).Status().Mail.CaughtUp; w.Start(name) {
				w.Kill(name)
				cuts++
			}
			if cuts == 0 {
				t.Fatal("the conversion was not cut short")
			}
		}
		w.Run(2 * time.Minute) // the links carry 250 KB a second
		w.expect("the inbox", w.inbox(clinic), messageLines(story.Nodes[fixture.Clinic].Inbox[""], unread, story.Unsent, unsent))
		w.expectFate(ids(unsent), mail.Delivered, "")
		w.expectNewMail()
	}
}

func TestEachOfAStreamsVerdictsHolds(t *testing.T) {
	list, outbox := letters(5, 10)
	boot := binary.BigEndian.AppendUint64(nil, lateBoot)
	// The current stream, its writer, none forgotten, and one stream: its floor is 2, next is 5, and 3 is a gap.
	source := slices.Concat(boot, make([]byte, 16), []byte{1}, boot, []byte{2, 5, 1, 3, 1, 0, 0})
	w := newTown(t, 1)
	w.put(shelter, storeOf(shelter), outbox...)
	w.put(clinic, storeOf(clinic), format1.Record{Key: "fs" + fixture.Shelter, Value: source})
	w.start(all...)
	w.Run(patience)
	w.expectFate(ids(list[:1]), mail.Failed, mail.Unknown)
	w.expectFate([]string{list[1].ID, list[3].ID, list[4].ID}, mail.Delivered, "")
	// The letters of earlier streams would now arrive out of order.
	w.expectFate(append(ids(story.Unsent), list[2].ID), mail.Failed, mail.Expired)
	w.expect("the inbox", w.inbox(clinic), messageLines(story.Nodes[fixture.Clinic].Inbox[""], list[4:]))
}

// Letters that damage has taken from the new log are still in the old store. They come back in their places.
func TestLettersThatAreConvertedAgainKeepTheirOrder(t *testing.T) {
	unsent, outbox := letters(6, 20_000)
	w := newTown(t, 1)
	w.put(shelter, storeOf(shelter), outbox...)
	w.start(shelter)
	w.Run(patience)
	w.Kill(shelter)
	w.Damage(shelter, func(log string, index uint64) bool {
		return bytes.Contains(w.Disk(shelter).Read(log, index), unsent[2].Body)
	})
	w.start(all...)
	w.Run(patience)
	w.expectFate(ids(unsent), mail.Delivered, "")
	w.expect("the inbox", w.inbox(clinic), messageLines(story.Nodes[fixture.Clinic].Inbox[""], story.Unsent, unsent))
}

func TestAPageOfOldAndNewMailKeepsToItsSize(t *testing.T) {
	unread, inbox := entries(100, mail.MaxBody)
	w := newTown(t, 1)
	w.put(clinic, storeOf(clinic), inbox...)
	w.start(all...)
	w.Run(time.Minute)
	for range 40 {
		w.offer(clinic, mail.Offer{To: clinic, Body: make([]byte, mail.MaxBody)})
		w.Run(time.Second)
	}
	total := 0
	w.Do(clinic, func(n *node.Node, now time.Duration) {
		for cursor := ""; ; {
			page, next, err := n.Inbox(now, cursor, 1024)
			size := 0
			for _, m := range page {
				size += len(m.Body)
			}
			if err != nil || size > mail.PageBytes {
				t.Fatal(size, err)
			}
			if cursor, total = next, total+len(page); len(page) == 0 {
				return
			}
		}
	})
	if want := len(story.Nodes[fixture.Clinic].Inbox[""]) + len(story.Unsent) + len(unread) + 40; total != want {
		t.Errorf("%d messages, want %d", total, want)
	}
}

func (w town) slowLinks(name identity.Name, kbitPerS float64) {
	for _, friend := range []identity.Name{mast, farm} {
		w.Change(name, friend, func(c *radio.Conditions) { c.KbitPerS = kbitPerS })
	}
}

func TestNewMailDoesNotWaitForTheCopiesOfOld(t *testing.T) {
	_, inbox := entries(100, 30_000)
	_, outbox := lettersTo("nobody", 100, 30_000)
	for seed, more := range [][]format1.Record{inbox, outbox} {
		w, r := newTown(t, seed), &reader{}
		w.put(clinic, storeOf(clinic), more...)
		w.slowLinks(clinic, 128)
		w.start(clinic)
		w.Run(patience)
		w.Kill(clinic)
		w.start(all...)
		w.Run(30 * time.Second)
		before := len(w.read(clinic, format1.Inbox, r, 100))
		in, out := w.offer(mast, mail.Offer{To: clinic, Urgent: true}), w.offer(clinic, mail.Offer{To: mast, Urgent: true})
		w.Run(20 * time.Second)
		if len(w.read(clinic, format1.Inbox, r, 100)) != before+1 || w.sent(mast, in.ID).State != mail.Delivered || out.Err != nil || out.Copies < 2 {
			t.Errorf("the message to the clinic is %s, and its own offer got %+v", w.sent(mast, in.ID).State, out)
		}
		if !w.HasFormat1(clinic) || !w.RunUntil(10*time.Minute, func() bool { return !w.HasFormat1(clinic) }) {
			t.Error("the old store goes too soon, or never")
		}
	}
}

// Format 1 may have taken a letter and had no time to copy it.
func TestAnEntryIsCopiedBeforeItsLetterIsDelivered(t *testing.T) {
	unread, inbox := entries(60, 30_000)
	_, outbox := letters(60, 30_000)
	w := newTown(t, 1)
	w.put(clinic, storeOf(clinic), inbox...)
	w.put(mast, storeOf(mast), outbox[59])
	w.slowLinks(clinic, 128)
	w.start(all...)
	w.Run(12 * time.Second)
	if !w.RunUntil(patience, func() bool { return w.sent(mast, unread[59].ID).State == mail.Delivered }) {
		t.Fatal("it is not delivered")
	}
	w.wipe(clinic)
	w.Run(3 * time.Minute)
	if !slices.Contains(w.inbox(clinic), messageLines(unread)[59]) {
		t.Error("it is lost")
	}
}

func TestAConversionMayUseTheReserve(t *testing.T) {
	unread, inbox := entries(40, 60_000)
	w := newTown(t, 1)
	w.put(clinic, storeOf(clinic), inbox...)
	w.Disk(clinic).SetFree(3<<20 - disk.FullReserve)
	w.start(all...)
	w.Run(patience)
	w.expect("the inbox", w.inbox(clinic), messageLines(story.Nodes[fixture.Clinic].Inbox[""], unread))
	if w.HasFormat1(clinic) {
		t.Error("the old store stays in the way")
	}
}

func TestDeadlinesRunWhileThereIsNoRoomToConvert(t *testing.T) {
	w := newTown(t, 1)
	w.SetClock(shelter, story.Ended.Add(mail.MaxDeadline-3*time.Minute), false)
	w.Disk(shelter).SetFree(-disk.FullReserve + 16<<10)
	w.start(shelter, mast, farm)
	w.Run(4 * time.Minute)
	w.SetDiskFull(shelter, false)
	w.Run(5 * time.Second)
	w.expectFate(ids(story.Unsent), mail.Failed, mail.Unconfirmed)
}

func TestConvertedMailCountsTowardTheInboxsLimit(t *testing.T) {
	_, inbox := entries(64, mail.MaxBody)
	w, r := newTown(t, 1), &reader{}
	w.put(clinic, storeOf(clinic), inbox...)
	w.start(clinic)
	w.Run(patience)
	before := w.Node(clinic).Status().Mail.InboxUsed
	w.read(clinic, format1.Inbox, r, 100)
	w.ack(clinic, r.cursor)
	if after := w.Node(clinic).Status().Mail.InboxUsed; before < 4.0/128 || before > 4.2/128 || after != 0 {
		t.Errorf("%.3f of it is used, and then %.3f", before, after)
	}
}

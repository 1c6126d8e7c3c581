package upgrade_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/mail"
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
func letters(count, size int) (list []client.Message, records []format1.Record) {
	for n := uint64(1); n <= uint64(count); n++ {
		m, b := late(shelter, n, size), wire.AppendBytes(nil, clinic)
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

// Letters that damage has taken from the new log are still in the old store. They must not follow later ones.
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
	w.expectFate(ids(unsent[2:3]), mail.Failed, mail.Expired)
	w.expect("the inbox", w.inbox(clinic), messageLines(story.Nodes[fixture.Clinic].Inbox[""], story.Unsent, unsent[:2], unsent[3:]))
}

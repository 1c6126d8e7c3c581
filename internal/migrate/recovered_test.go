package migrate_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/node"
)

func TestConvertedMailIsRecoveredIfItsSenderHasWrittenSince(t *testing.T) {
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
	w.offer(shelter, mail.Offer{To: clinic, Body: []byte("later")})
	w.Run(patience)
	w.read(clinic, format1.Inbox, r, 100)
	w.start(farm)
	w.Run(2 * patience)

	fresh := &reader{}
	w.read(clinic, format1.Inbox, r, 100)
	w.read(clinic, format1.Inbox, fresh, 100)
	others := func(line string) bool { return !strings.HasPrefix(line, string(shelter)+".") }
	w.expect("what is recovered", r.recovered, slices.DeleteFunc(messageLines(oldInbox), others))
	w.expect("the same for a new reader", fresh.recovered, nil)
}

func TestALaterRoundIsRecoveredOnlyWhereAReaderHasGoneOn(t *testing.T) {
	unread, inbox := early(3)
	w, r := upgraded(t), &reader{}
	w.read(clinic, format1.Inbox, r, 100)
	w.ack(clinic, r.cursor)
	w.Run(patience)
	w.putBack(clinic, storeOf(clinic), inbox...)
	w.Run(patience)
	w.read(clinic, format1.Inbox, r, 100)
	w.expect("what is recovered", r.recovered, messageLines(unread[:1]))
}

func TestAPersonsMailMakesNoConvertedLetterRecovered(t *testing.T) {
	w, r, ana := newTown(t, 1), &reader{}, mail.Person{Name: "ana", Tray: 7}
	w.start(clinic, mast, shelter, farm)
	w.Run(patience)
	w.Do(clinic, func(n *node.Node, now time.Duration) { n.People().Add(now, ana, func(error) {}) })
	letter := mail.Offer{To: clinic, Fields: mail.Fields{Person: ana.Name}}
	w.offer(shelter, letter)
	w.offer(clinic, letter)
	w.Run(patience)
	w.Do(clinic, func(n *node.Node, now time.Duration) { n.People().Remove(now, ana, func(error) {}) })
	w.read(clinic, format1.Inbox, r, 100)
	w.expect("what is recovered", r.recovered, nil)
}

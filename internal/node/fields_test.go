package node_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/node"
)

var allFields = mail.Fields{Person: "ana", FromPerson: "ben", Type: "image/jpeg", ReplyTo: "clinic.0.1.2", Ask: []string{"Safe", "Need help"}}

// hasOffers wants just those in a node's own inbox and in Ana's.
func (w *towns) hasOffers(name identity.Name, offers ...mail.Offer) {
	w.t.Helper()
	for _, p := range []mail.Person{{}, firstAna} {
		w.trayHasOffers(name, p.Tray, slices.DeleteFunc(slices.Clone(offers), func(o mail.Offer) bool { return o.Person != p.Name }))
	}
}

func (w *towns) trayHasOffers(name identity.Name, tray mail.Tray, offers []mail.Offer) {
	w.t.Helper()
	var got []mail.Message
	w.within(resumption, "the mail to be listed", func() bool {
		w.Do(name, func(n *node.Node, now time.Duration) { got, _, _ = n.Tray(tray).Inbox(now, "", 100) })
		return len(got) == len(offers)
	})
	for i, m := range got {
		if want := offers[i]; !bytes.Equal(m.Body, want.Body) || !reflect.DeepEqual(m.Fields, want.Fields) {
			w.t.Errorf("%d bytes with %+v came as %d with %+v", len(want.Body), want.Fields, len(m.Body), m.Fields)
		}
	}
}

// trims has a node write and cancel enough for its log to be trimmed several times.
func (w *towns) trims(name identity.Name) {
	for range 24 {
		w.Do(name, func(n *node.Node, now time.Duration) {
			n.Send(now, mail.Offer{To: "nobody", Body: make([]byte, mail.MaxBody), Deadline: time.Second}, func(mail.Accepted, error) {})
		})
		w.Run(3 * time.Second)
	}
}

func TestFieldsOutliveTrimsAndLostDisksAtBothEnds(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.adds(firstAna, nil)
	w.Do("home", func(n *node.Node, now time.Duration) { n.People().Add(now, firstAna, func(error) {}) })
	offers := []mail.Offer{{To: "clinic", Body: []byte(letter.TrailerOf(&allFields))}}
	for _, size := range []int{0, 20, letter.PieceSize - 3, letter.PieceSize, mail.MaxBody} {
		for _, fields := range []mail.Fields{allFields, {Type: "text/csv"}} {
			offers = append(offers, mail.Offer{To: "clinic", Fields: fields, Body: bytes.Repeat([]byte{byte(len(offers))}, size)})
		}
	}
	note := mail.Offer{To: "home", Fields: allFields, Body: []byte("a note")}
	w.IgnoreInbox("home", true)
	w.Kill("clinic")
	for _, offer := range append(offers, note) {
		w.accept(offer)
	}
	w.trims("home")
	w.lose("home", w.Wipe)
	w.Start("clinic")
	w.hasOffers("clinic", offers...)
	w.hasOffers("home", note)
	w.trims("clinic")
	w.lose("clinic", w.Wipe)
	w.hasOffers("clinic", offers...)
}

func TestAKeyStandsForTheFieldsTooAndEachPersonHasHerOwn(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	offer := mail.Offer{To: "clinic", IdempotencyKey: "k", Fields: mail.Fields{Type: "text/csv"}}
	if first, again := w.accept(offer).ID, w.accept(offer).ID; first != again {
		t.Errorf("%s became %s", first, again)
	}
	if err := w.try("home", mail.Offer{To: "clinic", IdempotencyKey: "k"}).Err; !errors.Is(err, mail.ErrKeyReused) {
		t.Errorf("without its type it got %v", err)
	}
	hers := mail.Offer{To: "clinic", IdempotencyKey: "k", Fields: mail.Fields{FromPerson: "ana"}}
	w.accept(hers)
	w.hasOffers("clinic", offer, hers)
}

func TestAnAlertKeepsItsQuestionThroughTrimsAndALostDisk(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.IgnoreInbox("home", true)
	w.Kill("clinic")
	names := []identity.Name{"home", "clinic"}
	offer := mail.Offer{Body: []byte("are you safe?"), Deadline: time.Hour, IdempotencyKey: "k"}
	asking := offer
	asking.Fields = mail.Fields{FromPerson: "ben", Ask: allFields.Ask}
	for _, o := range []mail.Offer{asking, asking, offer} {
		w.Do("home", func(n *node.Node, now time.Duration) {
			n.StartAlert(now, lists.New(o, names), func(_ mail.AlertState, err error) {
				if err != nil {
					t.Error(err)
				}
			})
		})
		w.Run(time.Second)
	}
	w.trims("home")
	w.lose("home", w.Wipe)
	w.Start("clinic")
	w.hasOffers("clinic", asking, offer)
	w.hasOffers("home", asking, offer)
}

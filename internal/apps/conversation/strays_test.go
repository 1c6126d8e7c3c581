package conversation

import (
	"errors"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

func TestTheOwnerGetsWhatAMissingPersonHadFreedOrSent(t *testing.T) {
	hers, her := newBook(t)
	check(t, hers.Begin())
	looksAt(t, hers, "", "erased")
	_, err := hers.PrepareFreeing(t.Context())
	undropped := slices.Clone(her.notes)
	check(t, errors.Join(err, hers.EraseRead()))
	looksAt(t, hers, "", "for Ana")
	check(t, say(hers, "her own words"))
	her.outcomes["her own words"] = mail.Outcome{State: mail.Delivered}
	catchUp(t, hers)
	_, err = hers.PrepareFreeing(t.Context())

	b, f := newBook(t)
	check(t, errors.Join(err, b.Begin()))
	looksAt(t, b, "", "around", "her", "numbers")
	check(t, b.EraseRead())
	catchUp(t, b)
	dropped := 0
	check(t, b.Adopt(ana, append(undropped, her.notes...), func(keys []mail.NoteKey) error { dropped += len(keys); return nil }))
	catchUp(t, b)
	want := []string{"received for Ana", "sent her own words", "outcome delivered"}
	if expect(t, b, want...); readAll(t, b)[1].Person == "" {
		t.Error("her words pass for the owner's")
	}
	if expect(t, onANewDisk(t, f), want...); dropped != len(want) {
		t.Errorf("%d of her notes were dropped", dropped)
	}
}

package conversation

import (
	"errors"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

func TestTheOwnerGetsWhatAMissingPersonHadFreed(t *testing.T) {
	hers, her := newBook(t)
	check(t, hers.Begin())
	looksAt(t, hers, "", "erased")
	_, err := hers.PrepareFreeing(t.Context())
	undropped := slices.Clone(her.notes)
	check(t, errors.Join(err, hers.EraseRead(), say(hers, "her own words")))
	looksAt(t, hers, "", "for Ana")
	_, err = hers.PrepareFreeing(t.Context())

	b, f := newBook(t)
	check(t, errors.Join(err, b.Begin()))
	looksAt(t, b, "", "around", "her", "numbers")
	check(t, b.EraseRead())
	catchUp(t, b)
	dropped := 0
	check(t, b.Adopt(ana, append(undropped, her.notes...), func(keys []mail.NoteKey) error { dropped += len(keys); return nil }))
	catchUp(t, b)
	expect(t, b, "received for Ana")
	if expect(t, onANewDisk(t, f), "received for Ana"); dropped != 1 {
		t.Errorf("%d of her notes were dropped", dropped)
	}
}

package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// In these the node cannot tell that its disk is only away, and opens without it.

// A reader keeps its cursor.
type reader struct {
	*towns
	cursor string
	had    []string
}

func (r *reader) goesOn() {
	for range 2 { // the first call lets entries with no copy be shown
		r.Run(3 * time.Second)
		page, _ := r.page(&r.cursor)
		r.had = append(r.had, page...)
	}
}

func (r *reader) acknowledges() {
	r.Do("clinic", func(n *node.Node, now time.Duration) { n.Ack(now, r.cursor, func(error) {}) })
	r.Run(3 * time.Second)
}

func (r *reader) has(want ...string) {
	r.t.Helper()
	r.Run(resumption)
	if r.goesOn(); !slices.Equal(r.had, want) {
		r.t.Errorf("the reader had %q", r.had)
	}
}

func TestLateMailIsNotHiddenByALetterThatWentWithTheOtherDisk(t *testing.T) {
	t.Parallel()
	r := &reader{towns: twoTowns(t, 1, 1, 10_000)}
	r.onlyShortLettersFit("clinic", "c1")
	r.write(mail.MaxBody, "m1", "m2")
	r.Run(resumption)
	r.Kill("home")
	r.mountLate("clinic", func() {
		r.try("c1", labelled("clinic", "meanwhile", mail.MaxBody))
		r.goesOn()
		r.acknowledges()
	})
	r.has("meanwhile", "m1 (recovered)", "m2 (recovered)")
}

func TestLateMailIsNotRepeatedAfterALetterThatWentWithTheOtherDisk(t *testing.T) {
	t.Parallel()
	r := &reader{towns: twoTowns(t, 1, 1, 10_000)}
	r.onlyShortLettersFit("clinic", "c1")
	r.write(mail.MaxBody, "m1", "m2")
	r.goesOn()
	r.mountLate("clinic", func() {
		r.write(0, "m3")
		r.write(mail.MaxBody, "m4")
		r.goesOn()
	})
	r.has("m1", "m2", "m3", "m4")
}

func TestACursorOfATermThatNoDiskKnowsHidesNothing(t *testing.T) {
	t.Parallel()
	r := &reader{towns: twoTowns(t, 1, 1, 10_000)}
	both := func(faults ...func(identity.Name)) {
		for _, fault := range slices.Concat([]func(identity.Name){r.Kill}, faults, []func(identity.Name){r.Start}) {
			r.each(fault, "clinic", "c1")
		}
		r.Run(resumption)
	}
	r.become(resumption, "delivered", r.write(0, "m1", "m2")...)
	both(r.Snapshot, r.Wipe)
	r.write(0, "m3")
	r.goesOn()
	both(r.Rollback)
	r.acknowledges() // it finds the node behind
	r.Run(resumption)
	r.acknowledges()
	r.has("m3", "m1 (recovered)", "m2 (recovered)")
}

func TestAHoleThatIsNeverFilledRepeatsNothingOfALaterOne(t *testing.T) {
	t.Parallel()
	r := &reader{towns: twoTowns(t, 1, 1, 10_000)}
	r.onlyShortLettersFit("clinic", "c1")
	r.write(0, "m1")
	r.goesOn()
	r.lose("clinic", r.Wipe)
	r.Run(resumption)
	for r.try("clinic", labelled("nobody", "waits", mail.MaxBody)).Accepted.Copies > 1 {
	}
	r.write(mail.MaxBody, "m2")
	r.Run(resumption)
	r.write(0, "m3")
	r.Run(resumption)
	r.lose("clinic", r.Snapshot, r.Rollback)
	r.goesOn()
	r.mountLate("clinic", func() {})
	r.has("m1", "m2", "m3")
}

func TestAReaderHasEachLetterOnceWhileDisksComeAndGo(t *testing.T) {
	long.Test(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			readWhileDisksComeAndGo(t, seed)
		})
	}
}

func readWhileDisksComeAndGo(t *testing.T, seed uint64) {
	dice, r := rand.New(rand.NewPCG(seed, 0)), &reader{towns: twoTowns(t, seed, 1, 10_000)}
	if dice.IntN(3) > 0 {
		r.onlyShortLettersFit("clinic", "c1")
	}
	sent := 0
	work := func() {
		for range dice.IntN(4) {
			sent++
			from := []identity.Name{"home", "clinic"}[dice.IntN(2)]
			r.try(from, labelled("clinic", fmt.Sprint("m", sent), dice.IntN(2)*mail.MaxBody))
			if r.Run(time.Second); dice.IntN(3) == 0 {
				r.goesOn()
			}
			if dice.IntN(4) == 0 {
				r.acknowledges()
			}
		}
	}
	for range 4 {
		switch work(); dice.IntN(4) {
		case 0:
			r.lose("clinic", r.Snapshot, r.Rollback)
		case 1:
			r.mountLate("c1", func() { r.mountLate("clinic", work) })
		default:
			r.mountLate("clinic", work)
		}
	}
	r.Run(resumption)
	r.goesOn()
	r.goesOn()
	unread, _ := r.page(new(string))
	for _, labels := range [][]string{unread, r.had} {
		for i := range labels {
			labels[i] = strings.TrimSuffix(labels[i], recovered("")[0])
		}
	}
	for _, label := range unread {
		if !slices.Contains(r.had, label) {
			t.Errorf("%s is hidden from a reader that had %q", label, r.had)
		}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(r.had)))) < len(r.had) {
		t.Errorf("the reader had %q", r.had)
	}
}

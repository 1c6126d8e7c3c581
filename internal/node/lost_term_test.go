package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
)

// The clinic gives up its only friend, and loses the term that it then began. That friend vouches for the era before it, and
// only a reader's cursor knows better. To the clinic, m2 looks the same whether it is new or was read before the losses.
func TestATermThatOnlyACursorKnowsOfEndsTheEra(t *testing.T) {
	bothWays(t, "read", func(t *testing.T, read bool) { loseATermThatACursorKnows(t, read, "unknown") })
}

func TestALetterThatLeftAfterEveryLossIsNotUnknown(t *testing.T) {
	knownissue.Expect(t, "Mail can be unknown though it left after every loss")
	loseATermThatACursorKnows(t, false, "delivered")
}

func loseATermThatACursorKnows(t *testing.T, read bool, state string) {
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("clinic")
	r, had := &reader{towns: w}, []string{"m1"}
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.covered("clinic")
	w.Snapshot("c1")
	var ids []string
	if read {
		ids, had = w.leaves("m2"), append(had, "m2")
		w.Run(8 * ms)
		w.Kill("home")
	}
	r.gets(had...)
	w.goesOnAlone()
	had = append(had, "alone")
	r.gets(had...)
	if w.wipeTogether("clinic"); read {
		w.RollbackImage("c1")
	}
	w.Start("c1")
	if w.Run(resumption); !read {
		ids = w.leaves("m2")
	}
	if _, err := w.page(&r.cursor); err == nil {
		t.Fatal("the cursor has not closed the clinic")
	}
	if read {
		w.Start("home")
	}
	if w.become(resumption, state, ids...); state == "delivered" {
		had = append(had, "m2")
	}
	w.become(resumption, "delivered", w.write(0, "m3")...)
	r.gets(append(had, "m3")...)
}

// The clinic takes a new letter before the cursor shows that a term is lost. Its entry sorts before what the reader had there.
func TestALetterFromAfterTheStartIsNotMarkedForACursorFromALostTerm(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("clinic")
	r := &reader{towns: w}
	w.try("clinic", labelled("clinic", "m1", 0))
	w.covered("clinic")
	w.goesOnAlone()
	r.gets("alone")
	w.wipeTogether("clinic")
	w.Start("c1")
	w.Run(resumption)
	w.try("clinic", labelled("clinic", "m2", 0))
	r.gets("alone", "m1 (recovered)", "m2")
}

// goesOnAlone has the clinic lose its disk, give up its only friend, and write to itself.
func (w *towns) goesOnAlone() {
	w.Kill("c1")
	w.wipeTogether("clinic")
	w.Run(time.Second)
	if err := w.GiveUp("clinic", "c1"); err != nil {
		w.t.Fatal(err)
	}
	w.Run(resumption)
	w.try("clinic", labelled("clinic", "alone", 0))
}

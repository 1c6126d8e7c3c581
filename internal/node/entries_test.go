package node_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// finish makes a call at the clinic, and waits for its answer.
func (w *towns) finish(call func(n *node.Node, now time.Duration, done func(error))) (err error) {
	w.t.Helper()
	ended := false
	w.Do("clinic", func(n *node.Node, now time.Duration) { call(n, now, func(answer error) { ended, err = true, answer }) })
	w.within(resumption, "the call to end", func() bool { return ended })
	return err
}

func (w *towns) frees(labels ...string) {
	w.t.Helper()
	err := w.finish(func(n *node.Node, now time.Duration, done func(error)) {
		var entries []mail.Entry
		messages, _, _ := n.Inbox(now, "", 1000)
		for _, m := range messages {
			if slices.Contains(labels, string(bytes.TrimSpace(m.Body))) {
				entries = append(entries, m.Entry, m.Entry)
			}
		}
		n.Free(now, entries, done)
	})
	if err != nil {
		w.t.Fatal(err)
	}
}

func TestEntriesThatAreFreedInAnyOrderStayGoneAndTheRestKeepTheirCopies(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, random := twoTowns(t, seed, 2, 100_000), rand.New(rand.NewPCG(seed, 0))
		left := labels("m", 1, 40)
		w.become(resumption, "delivered", w.write(20_000, left...)...)
		before, _ := w.held("c1", "clinic", "")
		for len(left) > 2 {
			freed := slices.DeleteFunc(slices.Clone(left[1:]), func(string) bool { return random.IntN(3) > 0 })
			w.frees(freed...)
			left = slices.DeleteFunc(left, func(label string) bool { return slices.Contains(freed, label) })
			switch w.Run(time.Duration(random.IntN(2)) * resumption); random.IntN(3) {
			case 0:
				w.lose("clinic")
			case 1:
				w.lose("clinic", w.Wipe)
			}
			(&reader{towns: w}).gets(left...)
		}
		w.Run(resumption)
		if after, _ := w.held("c1", "clinic", ""); after > before/2 {
			t.Errorf("behind one unread entry, a friend's %d bytes became %d", before, after)
		}
	}
}

func TestALetterThatOneBranchHasFreedDoesNotReturnWithTheOther(t *testing.T) {
	t.Parallel()
	for _, trimmed := range []bool{false, true} {
		w, twice := twoTowns(t, 1, 1, 10_000), labelled("clinic", "twice", 0)
		twice.IdempotencyKey = "twice"
		w.IgnoreOutcomes("clinic")
		w.Snapshot("clinic")
		w.try("clinic", twice)
		w.Run(resumption)
		w.Kill("c1")
		w.lose("clinic", w.RollbackImage)
		w.try("clinic", labelled("clinic", "stays", 0))
		w.try("clinic", twice)
		w.frees("twice")
		for i := 0; trimmed && i < 40; i++ {
			w.try("clinic", labelled("clinic", "bulk", 50_000))
			w.frees("bulk")
		}
		w.Start("c1")
		for range 2 {
			w.Run(resumption)
			(&reader{towns: w}).gets("stays")
			w.lose("clinic")
		}
	}
}

func TestAnEntryThatWasFreedOnAnImageStaysGoneOnceTheBranchesAreJoined(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("clinic")
	w.Snapshot("clinic")
	w.try("clinic", labelled("clinic", "lost branch", 0))
	w.Run(resumption)
	w.Kill("c1")
	w.lose("clinic", w.RollbackImage)
	w.try("clinic", labelled("clinic", "stays", 0))
	w.try("clinic", labelled("clinic", "goes", 0))
	w.frees("goes")
	w.Start("c1")
	w.Run(resumption)
	(&reader{towns: w}).gets("lost branch (recovered)", "stays")
}

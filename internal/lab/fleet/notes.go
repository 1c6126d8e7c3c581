//go:build linux

package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"harborline.example/voltmesh/client"
)

const (
	noteStep     = 5 * time.Second
	notesPerStep = 24
	longQueue    = 50 // packets
)

// A note is what a node in trouble said of itself during a run. A run on many machines cannot be played again, so these
// are what a late message is traced by.
type note struct {
	AtS     float64          `json:"at_s"`
	Refused uint64           `json:"refused,omitempty"` // offers, since the last step
	Held    []client.Waiting `json:"held,omitempty"`    // the oldest message to each name, if a path has been up for a whole step of its wait
	Status  client.Status    `json:"status"`
}

func (n note) troubled() bool {
	return len(n.Held) > 0 || n.Refused > 0 || n.Status.QueuedPackets >= longQueue ||
		!n.Status.Settled && n.Status.UptimeS >= noteStep.Seconds()
}

func (n note) oldest() float64 {
	if len(n.Held) == 0 {
		return 0
	}
	return n.Held[0].AgeS
}

func worseFirst(a, b note) int {
	return cmp.Or(cmp.Compare(b.Status.QueuedPackets/longQueue, a.Status.QueuedPackets/longQueue),
		cmp.Compare(b.oldest(), a.oldest()), cmp.Compare(b.Refused, a.Refused), cmp.Compare(b.Status.UptimeS, a.Status.UptimeS))
}

// takeNotes writes the notes of the nodes that are worst off in each step, until ctx ends.
func (r *run) takeNotes(ctx context.Context) {
	out, refused := json.NewEncoder(r.Notes), map[*boot]uint64{}
	for r.sleepUntil(ctx, r.now().Truncate(noteStep)+noteStep) {
		var notes []note
		now := r.now()
		piece := r.pieces(func(link int) bool { return r.timeline.Links[link].UpThrough(now-noteStep, now) })
		for _, m := range r.members {
			b := m.running()
			if b == nil || !sleep(ctx, askingGap) {
				continue
			}
			n, err := r.askForNote(ctx, b, func(name string) bool { return piece[r.index[name]] == piece[m.node] })
			if err != nil {
				continue // it is booting, or a fault has just struck
			}
			n.Refused, refused[b] = n.Status.Mail.Refused-refused[b], n.Status.Mail.Refused
			if n.troubled() {
				notes = append(notes, n)
			}
		}
		slices.SortStableFunc(notes, worseFirst)
		for _, n := range notes[:min(len(notes), notesPerStep)] {
			if err := out.Encode(n); err != nil {
				r.log.Printf("The run goes on without notes: %v.", err)
				return
			}
		}
	}
}

// askForNote makes no call that has the node send anything, as a trace would.
func (r *run) askForNote(ctx context.Context, b *boot, joined func(name string) bool) (n note, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	n.AtS = r.now().Round(time.Millisecond).Seconds()
	if n.Status, err = b.client.Status(ctx); err != nil || n.Status.Mail.OldestS < noteStep.Seconds() {
		return n, err
	}
	page, err := b.client.Outbox(ctx, "")
	for _, m := range page.Messages {
		first := !slices.ContainsFunc(n.Held, func(h client.Waiting) bool { return h.To == m.To })
		if first && m.State == client.Pending && m.AgeS >= noteStep.Seconds() && joined(m.To) {
			n.Held = append(n.Held, m)
		}
	}
	return n, err
}

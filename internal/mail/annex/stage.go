package annex

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/maillog/copies"
)

// A change with a note whose copy would hold up mail does not begin until that has been staged: see [copies.Stage].

// stagedPiece is a little over a quarter of a record.
const stagedPiece = maillog.LargestAside/4 + 8

type stagedChange struct {
	drop   []mail.NoteKey
	add    []mail.Note
	done   func(error)
	large  int             // in add
	stages []*copies.Stage // for each of its records
}

// stage takes such a change, unless it has other notes than the page's.
func (a *Annex) stage(now time.Duration, c *stagedChange) bool {
	special := func(n mail.Note) bool { return n.Key.Pinned() || n.Key.Lasting() }
	if slices.ContainsFunc(c.add, special) {
		return false
	}
	c.large = slices.IndexFunc(c.add, func(n mail.Note) bool {
		return len(n.Data) > maillog.LargestAside && a.fits(a.live+len(n.Data)) && a.log.Copier.Forecast(now, len(n.Data)).Staged
	})
	if c.large < 0 {
		return false
	}
	if a.staged != nil {
		a.inLine = append(a.inLine, c)
		return true
	}
	for _, data := range recordsOf(c.add[c.large]) {
		c.stages = append(c.stages, a.log.Copier.Stage(data, stagedPiece))
	}
	a.staged = c
	return true
}

// AdvanceStaged makes that change once it need wait no longer.
func (a *Annex) AdvanceStaged(now time.Duration) {
	c, ready := a.staged, true
	if c == nil {
		return
	}
	for _, s := range c.stages {
		ready = a.log.Copier.Staged(s) && ready
	}
	if ready {
		a.staged = nil
		a.change(now, c)
		for ; a.staged == nil && len(a.inLine) > 0; a.Change(now, c.drop, c.add, c.done) {
			c, a.inLine = a.inLine[0], slices.Clone(a.inLine[1:])
		}
	}
}

// Interrupt gives those changes up. It comes with each erasure, which may cover a note that it has not seen.
func (a *Annex) Interrupt() {
	if c := a.staged; c != nil {
		all := append(a.inLine, c)
		a.staged, a.inLine = nil, nil
		a.unstage(c.stages)
		for _, c := range all {
			c.done(mail.ErrInDoubt)
		}
	}
}

func (a *Annex) unstage(stages []*copies.Stage) {
	for _, s := range stages {
		a.log.Copier.Unstage(s)
	}
}

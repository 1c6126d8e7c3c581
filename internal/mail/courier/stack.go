package courier

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
)

// The node's own mail waits for the copies of all earlier records. So the sheets of a long pouch are written a step at a time,
// one pouch after another. They count for nothing until its own record follows, and its room is set aside meanwhile.

const (
	sheetSize   = piecesInSheet * pieceSize
	largestStep = 64 << 10
)

// A stack is the pouches whose sheets are being written, the oldest first.
type stack struct {
	waiting []*parcel
	steps   maillog.Stepper
}

// prepare implements preparer.
func (s *shelf) prepare(now time.Duration, p *parcel) (ready bool) {
	if p.receipt || p.size <= sheetSize {
		return true
	}
	if !slices.Contains(s.waiting, p) {
		s.waiting = append(s.waiting, p)
		s.count(&p.label, 1)
	}
	if s.waiting[0] != p {
		return false
	}
	if step := s.steps.Next(now, s.log, sheetSize, largestStep); step > 0 {
		s.writeSheets(now, p, step)
		s.steps.Last = p.sheets[len(p.sheets)-1]
	}
	return len(p.sheets)*sheetSize >= p.size
}

// abandon implements preparer.
func (s *shelf) abandon(p *parcel) {
	i := slices.Index(s.waiting, p)
	if i < 0 {
		return
	}
	for _, sheet := range p.sheets {
		delete(s.sheets, sheet)
	}
	s.count(&p.label, -1)
	if s.waiting = slices.Delete(s.waiting, i, i+1); len(s.waiting) == 0 { // the links may be slower for the next
		s.steps = maillog.Stepper{Last: s.steps.Last}
	}
}

// writeSheets writes the next so many bytes, in whole sheets.
func (s *shelf) writeSheets(now time.Duration, p *parcel, bytes int) {
	for at := len(p.sheets) * sheetSize; at < p.size && bytes > 0; at, bytes = at+sheetSize, bytes-sheetSize {
		sheet := s.log.AppendAside(now, append([]byte{kindSheet}, p.data[at:min(p.size, at+sheetSize)]...))
		p.sheets, s.sheets[sheet.Mark] = append(p.sheets, sheet.Mark), sheet.Home
	}
}

package copies

import (
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A log that has outlines (see package batch) catches up, and asks every holder for the whole batches. A trim then replaces
// the outlines that remain.

// twoParts begins a copy whose outline and bulk were sealed apart. Any other begins with random bytes.
const twoParts = "outline:"

func (s *Secrets) openParts(run mark.Run, sealed []byte) ([]byte, error) {
	parts := wire.NewReader(sealed)
	first := parts.Bytes(keeper.MaxSealed)
	outline, bulk := s.open('o', first, run.Append(nil, mark.Mark{})...), s.open('O', parts.Rest(), first...)
	if outline.Err() != nil || bulk.Err() != nil {
		return nil, wire.ErrMalformed
	}
	return append([]byte{0}, (&batch.Batch{Run: run}).Rejoin(outline.Rest(), bulk.Rest())...), nil
}

// seekBulk returns new requests for the friends that have none.
func (c *catchUp) seekBulk(m moment) (out []*request) {
	const most = 16 // so that even the largest batches fit in a keeper's buffer
	for _, f := range c.roster.friends {
		from := c.sources[f]
		if !c.Found.HasOutlines() || from == nil || len(f.fetching) > 0 || m.unwritten >= window {
			continue
		}
		for _, b := range c.Found.List {
			if b.Hollow && len(f.fetching) < most && from.marks.Has(b.Mark) && !from.sought.Has(b.Mark) {
				from.sought.Add(b.Run)
				out = append(out, f.book(m.now, &request{Message: keeper.Message{Verb: keeper.Fetch, Run: b.Run}, size: b.Size, forBulk: true}))
			}
		}
	}
	return out
}

// sent ends the request for a batch's bulk, whether or not the friend had it.
func (f *friend) sent(run mark.Run) {
	for _, r := range f.fetching {
		r.forBulk = r.forBulk && r.Run != run
	}
}

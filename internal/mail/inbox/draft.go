package inbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

// Past these limits the oldest draft goes, which costs its letter a round trip. All together take about 250 kB at most.
const (
	mostDrafts      = 256
	mostDraftsOfOne = 16
)

// A draft that its letter has overtaken is seldom lost, so it is not called missing at once.
const draftPatience = 100 * time.Millisecond

// drafts wait for the requests that make letters of them. The oldest is first.
type drafts []draft

type draft struct {
	letter.Draft
	*post.Datagram // that it came in
	cameAt         time.Duration
}

func (ds *drafts) add(d draft) {
	first, its := 0, 0
	for i, other := range slices.Backward(*ds) {
		if other.From == d.From {
			first, its = i, its+1
		}
	}
	if its >= mostDraftsOfOne {
		*ds = slices.Delete(*ds, first, first+1)
	} else if len(*ds) >= mostDrafts {
		*ds = slices.Delete(*ds, 0, 1)
	}
	*ds = append(*ds, d)
}

func (ds *drafts) drop(which func(draft) bool) {
	if *ds = slices.DeleteFunc(*ds, which); len(*ds) == 0 {
		*ds = nil
	}
}

func (ds *drafts) expire(now time.Duration) {
	old := func(d draft) bool { return now >= d.cameAt+letter.DraftLife }
	if len(*ds) > 0 && old((*ds)[0]) {
		ds.drop(old)
	}
}

// fill moves the drafts of a letter into it.
func (ds *drafts) fill(from identity.Name, h *held) {
	ds.drop(func(d draft) bool {
		its := d.Number == h.number.Mark && d.From == from
		if its {
			h.put(d.Datagram, d.Index, d.Piece)
			h.entry.hops = max(h.entry.hops, d.Hops)
		}
		return its
	})
}

// keepDrafts takes those of a request. One that was overtaken finds its letter waiting.
func (in *Inbox) keepDrafts(now time.Duration, v *visit, d *post.Datagram, q *letter.Request) {
	for _, piece := range q.Drafts {
		in.drafts.add(draft{piece, d, now})
		if h := v.from.find(piece.Number); h != nil {
			in.drafts.fill(d.From, h)
		}
	}
}

// riders are the senders whose riders were lately answered, and whose own questions have yet to come.
type riders []identity.Name

func (r *riders) add(from identity.Name) {
	const most = 16
	*r = append((*r)[max(0, len(*r)+1-most):], from)
}

// remove reports whether the sender was among them.
func (r *riders) remove(from identity.Name) bool {
	before := len(*r)
	*r = slices.DeleteFunc(*r, func(name identity.Name) bool { return name == from })
	return len(*r) < before
}

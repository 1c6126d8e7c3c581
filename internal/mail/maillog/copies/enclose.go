package copies

import (
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
)

// A letter goes to friends as a copy before it leaves by way of one of them. If the node's only link is thin, that copy has each
// piece as a patch, with its text. The piece then travels as a [post.Enclosure], and crosses that link only once.

// leastEnclosure is about three times what one adds to the copy and the datagram. On the thinnest links any saving
// is worth more than what later hops lose.
const leastEnclosure, leastThinEnclosure = 256, 150

func (f *friend) leastEnclosure() int {
	if f.sparing() {
		return leastThinEnclosure
	}
	return leastEnclosure
}

// WillSend says that the record which was just appended to a batch ends in a body, which will leave in pieces of that size.
func (c *Copier) WillSend(to identity.Name, home batch.Home, bytes, pieceSize int) (bodyAt int) {
	b := home.Batch
	bodyAt = len(b.Body) - bytes
	for at := bodyAt; at+leastThinEnclosure <= len(b.Body); at += pieceSize {
		patch := keeper.Patch{At: at, Size: min(pieceSize, len(b.Body)-at)}
		c.passages = append(c.passages, passage{to: c.roster.onAir(to), place: b.Place, patch: patch})
	}
	return bodyAt
}

// encloses is only for the one way out, or on a shared channel with the destination. There the other keeper gets the same
// bytes, which then cross once for both. An enclosure that takes another way would add bytes and save none.
func (c *Copier) encloses(f *friend, b *batch.Batch) bool {
	return f.thin() && f.takesPatches() && (f.shared && c.hasLetterOnAir(b) || c.roster.those(func(f *friend) bool { return f.up }) == f.bit)
}

// Enclosure returns that of the piece at a place in a batch, or nil if it is too short.
func (c *Copier) Enclosure(home batch.Home, at int, piece []byte) *post.Enclosure {
	b, staged := home.Batch, home.Batch.Rare().Staged
	worthIt := c.roster.those(func(f *friend) bool { return len(piece) >= f.leastEnclosure() })
	if b.Enclosed&worthIt == 0 || staged != nil && (at < staged.From || at >= staged.To) {
		return nil
	}
	pad := c.friends.secrets.padOf(b.Mark, at, piece)
	if staged != nil {
		pad = c.friends.secrets.stagedPad(staged.Salt, at-staged.From, piece)
	}
	heldBy := func(name identity.Name) bool {
		f := c.roster.friend(name)
		return f != nil && f.fills && b.Enclosed&b.Holders&worthIt&f.bit != 0
	}
	return &post.Enclosure{Text: piece, Pad: pad, Label: keeper.PatchLabel(b.Mark, at), HeldBy: heldBy}
}

// padOf follows from the piece itself, so it can hide no other text.
func (s *Secrets) padOf(batch mark.Mark, at int, piece []byte) (p post.Pad) {
	copy(p.Key[:], s.hash('e', append(keeper.PatchLabel(batch, at), piece...)))
	return p
}

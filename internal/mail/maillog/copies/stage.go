package copies

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/stream"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/sorts"
)

// No record is Safe before all earlier ones are, so a batch that takes a minute to copy stops all of a node's mail for that
// minute. Such a body is therefore staged: it goes to friends in pieces, beside the log's copies, and is logged only then.
// Its batch is short on the link, as it has each piece as a patch. A friend that lacks one asks for the whole batch.

const (
	// A body is staged if the log would otherwise be this far behind. A letter may wait that long three times: for its own copy,
	// its note's and its entry's.
	longestCopy = 7 * time.Second
	// Fewer bytes are not worth staging, and show little of a link's rate. So many may always be on their way.
	leastStaged = 2 * stream.Fragment
)

// A Stage is one such body.
type Stage struct {
	body      []byte
	pieceSize int
	salt      uint64
	to        *friend      // its destination, if that is a friend on a shared channel
	batch     *batch.Batch // once it is logged
}

// A share is the part of a Stage that is in a session's stream.
type share struct {
	*Stage
	sent int
}

// staging is a session's part in that.
type staging struct {
	shares []share
	pieces []stretch // that have yet to cross
	timing
}

// A stretch is so many bytes of the stream, up to an offset.
type stretch struct {
	end   uint64
	bytes int
}

func (s *staging) shareOf(stage *Stage) int {
	return slices.IndexFunc(s.shares, func(sh share) bool { return sh.Stage == stage })
}

// awaitsBatch reports whether a new session would lose pieces.
func (s *staging) awaitsBatch() bool {
	return slices.ContainsFunc(s.shares, func(sh share) bool { return sh.batch == nil })
}

func (s *staging) piecesInFlight() (bytes int) {
	for _, p := range s.pieces {
		bytes += p.bytes
	}
	return bytes
}

// clearsIn is how long the friend's link needs for what it has been given, and so many bytes more.
func (f *friend) clearsIn(bytes int) time.Duration { return f.airtime(f.toSend() + bytes) }

func (f *friend) toSend() (bytes int) {
	for _, sh := range f.shares {
		bytes += len(sh.body) - sh.sent
	}
	return bytes + f.stream.Unacked()
}

// quickest returns the friend that would first have a further body, or nil if none but those can take one.
func (c *Copier) quickest(bytes int, but uint64) (best *friend) {
	for _, f := range c.roster.friends {
		if c.roster.answering&^but&f.bit != 0 && f.up && (f.hasRoom(bytes) || f.takesPieces()) && (best == nil || f.clearsIn(bytes) < best.clearsIn(bytes)) {
			best = f
		}
	}
	return best
}

// takesPieces goes by the last session while a new one has no answer.
func (f *friend) takesPieces() bool { return f != nil && f.stages && (!f.answered || f.takesPatches()) }

// A Forecast is what the copy of a large body can expect.
type Forecast struct {
	Wait   time.Duration // for its turn
	Sure   bool          // else the links have no rates, and may be far quicker than they have shown
	Staged bool
}

// Forecast returns zero for a small body.
func (c *Copier) Forecast(now time.Duration, bytes int) Forecast {
	if bytes <= leastStaged {
		return Forecast{}
	}
	for _, f := range c.roster.friends {
		f.timeSoFar(now)
	}
	f, unsent := c.quickest(bytes, 0), 0
	if f == nil {
		return Forecast{}
	}
	for _, b := range c.row.Batches[c.row.After(batch.Confirmed):] {
		if b.Holders|b.Sent == 0 {
			unsent += b.CopySize()
		}
	}
	wait, own := f.clearsIn(unsent), f.airtime(bytes)
	staged := f.takesPieces() && own > longestQueue && wait+own > longestCopy
	if all, sure := c.together(now, f, unsent+bytes); all > wait {
		return Forecast{all, sure, staged}
	}
	return Forecast{wait, f.sure(now), staged}
}

// Stage begins with a body that will leave in pieces of that size. The result must be given to Logged or to Unstage.
func (c *Copier) Stage(body []byte, pieceSize int) *Stage { return c.StageLetter("", body, pieceSize) }

// StageLetter is Stage for a body that will leave for that name.
func (c *Copier) StageLetter(to identity.Name, body []byte, pieceSize int) *Stage {
	s := &Stage{to: c.roster.onAir(to), body: body, pieceSize: pieceSize, salt: c.friends.random.Uint64()}
	c.Staged(s)
	return s
}

// Staged reports whether it is time to log a body: it is all on its way to some friend, or no friend takes it.
// Until then it sees to it that two are being sent it.
func (c *Copier) Staged(s *Stage) bool {
	var takers uint64
	for _, f := range c.roster.friends {
		if i := f.shareOf(s); i >= 0 && c.roster.answering&f.bit != 0 && f.takesPieces() {
			if takers |= f.bit; f.shares[i].sent == len(s.body) {
				return true
			}
		}
	}
	for bits.OnesCount64(takers) < copies {
		f := c.quickest(len(s.body), takers)
		if s.to != nil && c.quickest(len(s.body), takers|^s.to.bit) != nil { // the body then crosses to it only once
			f = s.to
		}
		if !f.takesPieces() {
			break
		}
		f.shares, takers = append(f.shares, share{Stage: s}), takers|f.bit
		c.friends.Wake()
	}
	other := c.quickest(len(s.body), takers) // a quick friend may have come back
	return takers == 0 || other != nil && other.clearsIn(len(s.body)) <= longestQueue
}

// Logged is WillSend for a body that was staged.
func (c *Copier) Logged(s *Stage, home batch.Home) (bodyAt int) {
	b := home.Batch
	s.batch, bodyAt = b, len(b.Body)-len(s.body)
	b.SetRare().Staged = &batch.Staged{From: bodyAt, To: len(b.Body), Salt: s.salt}
	return bodyAt
}

// Unstage is for a body that will not be logged.
func (c *Copier) Unstage(s *Stage) {
	for _, f := range c.roster.friends {
		f.shares = slices.DeleteFunc(f.shares, func(sh share) bool { return sh.Stage == s })
	}
}

// feed keeps about a second of pieces on their way to each friend.
func (c *Copier) feed(now time.Duration, ready uint64) {
	for _, f := range c.roster.friends {
		f.shares = slices.DeleteFunc(f.shares, func(sh share) bool {
			return sh.batch != nil && (c.WellCopied(sh.batch) || !c.row.Floor.Less(sh.batch.Key()))
		})
		for i := range f.shares {
			for sh := &f.shares[i]; ready&f.bit != 0 && f.takesPieces() && sh.batch == nil && sh.sent < len(sh.body); {
				if bytes := f.piecesInFlight(); bytes >= leastStaged && f.airtime(bytes) > longestQueue+2*f.roundTrip {
					break
				}
				c.sendPiece(now, f, sh)
			}
		}
	}
}

func (c *Copier) sendPiece(now time.Duration, f *friend, sh *share) {
	text := slices.Clone(sh.piece(sh.sent))
	pad := c.friends.secrets.stagedPad(sh.salt, sh.sent, text)
	pad.XOR(text, 0)
	if !f.owes() {
		f.moved(now)
	}
	end := f.stream.Write((&keeper.Message{Verb: keeper.Piece, Sealed: text}).Encode())
	f.pieces, f.checking, sh.sent = append(f.pieces, stretch{end, len(text)}), true, sh.sent+len(text)
}

func (s *Stage) piece(at int) []byte { return s.body[at:min(at+s.pieceSize, len(s.body))] }

// finishShare sends the rest of a friend's share of a request's batch, if it has one, and adds its patches.
func (c *Copier) finishShare(now time.Duration, f *friend, r *request) {
	b := r.batch
	i := slices.IndexFunc(f.shares, func(sh share) bool { return sh.batch == b })
	if i < 0 || !f.takesPieces() {
		return
	}
	sh := f.shares[i]
	for f.shares = slices.Delete(f.shares, i, i+1); sh.sent < len(sh.body); {
		c.sendPiece(now, f, &sh)
	}
	for at := 0; at < len(sh.body); at += sh.pieceSize {
		piece := sh.piece(at)
		r.Patches = append(r.Patches, keeper.Patch{At: b.Rare().Staged.From + at, Size: len(piece), Pad: c.friends.secrets.stagedPad(sh.salt, at, piece)})
		r.spared += len(piece) - keeper.PatchSize
	}
	sorts.By(r.Patches, func(a, b keeper.Patch) int { return a.At - b.At })
	lacks := func(g *friend) bool {
		return g.up && g != f && (b.Holders|b.Sent)&g.bit == 0 && g.shareOf(sh.Stage) < 0
	}
	if f == sh.to || f.airtime(stream.Fragment) > margin && c.roster.those(lacks) == 0 { // see encloses
		b.Enclosed |= f.bit
	}
}

// stagedPad is like padOf.
func (s *Secrets) stagedPad(salt uint64, at int, piece []byte) (p post.Pad) {
	copy(p.Key[:], s.hash('g', append(binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, salt), uint64(at)), piece...)))
	return p
}

package copies

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A catch-up asks only for outlines (see package batch) while nothing else would keep the log closed. The open log then fetches
// the whole batches, a short round at a time. It trims none before that, so friends drop none, and it is not covered.

const (
	// A round should hold its link for about this long at most.
	bulkRound = 500 * time.Millisecond
	// A batch with less bulk than this is sealed in one part.
	leastBulk = 1 << 10
	// Bulk that no friend has is given up after this long, or sooner if mail needs the room.
	missingFor = time.Hour
)

// chooseOutlines wants whole batches unless every friend stays one and is linked, or may be just about to be. A friend that is
// met only now and then must give all while it can. With little room, mail could take that of the bulk.
func (c *catchUp) chooseOutlines(now time.Duration) {
	before := c.outlines
	c.outlines = !c.tight && !slices.ContainsFunc(c.roster.friends, func(f *friend) bool {
		return !f.excused() && (f.unlisted || !f.up && (f.met || now >= f.heardAt+lastRetry))
	})
	if c.seen = c.Found.Marks; before && !c.outlines && c.Found.HasOutlines() {
		c.lookAgain()
	}
}

// sufficient returns the batches of which the catch-up has found as much as it wants.
func (c *catchUp) sufficient() (all mark.Set) {
	if !c.Found.HasOutlines() {
		return slices.Clone(c.Found.Marks)
	}
	var wanted mark.Set
	for _, f := range c.Found.List {
		if f.Lack == batch.Awaited && !c.bare.Has(f.Mark) && (!c.outlines || c.voidsACopy(f.Batch)) {
			wanted.Add(f.Run)
		}
	}
	for _, run := range c.Found.Marks {
		for gap := range wanted.Gaps(run) {
			all.Add(gap)
		}
	}
	return all
}

// voidsACopy reports whether a friend lacks a trim, and may have what that replaces. Nothing would fetch the bulk from there.
func (s *fetcher) voidsACopy(b *batch.Batch) bool {
	for _, from := range s.sources {
		if !from.first.None() && !b.Rare().From.Last.Less(from.first) && !from.marks.Has(b.Mark) {
			return true
		}
	}
	return false
}

// A hollow is a batch of which the log has opened with only the outline.
type hollow struct {
	*batch.Batch
	whole    int    // its size with the bulk
	outlined uint64 // the friends that have no more than that
	come     bool   // the whole batch is on its way to the disk
}

// A filling is the rounds of one session.
type filling struct {
	asked   []*hollow // and yet to come
	size    int       // the batches in a round, besides the first
	beganAt time.Duration
}

// A filler is the copier's part in that.
type filler struct {
	hollows []*hollow
	gave    bool // see GaveOutlines
	fillAt  time.Duration
	lostAt  time.Duration // for what is Missing, or 0 if nothing has been since the last bulk came
}

func (c *Copier) findHollows() {
	c.roster.sought = 0
	for _, b := range c.row.Batches {
		if b.Lack == batch.Awaited {
			c.hollows = append(c.hollows, &hollow{Batch: b, whole: b.Size + b.Lacking(c.friends.disk.Body(b))})
		}
	}
}

// noteOutlined is for a friend that is given a batch as the disk has it.
func (c *Copier) noteOutlined(f *friend, b *batch.Batch) {
	if b.Lack.MayCome() {
		if i := slices.IndexFunc(c.hollows, func(h *hollow) bool { return h.Batch == b }); i >= 0 {
			c.hollows[i].outlined, c.gave = c.hollows[i].outlined|f.bit, true
		}
	}
}

// GaveOutlines reports whether a friend was given a batch whose bulk may yet come.
func (c *Copier) GaveOutlines() bool { return c.gave }

// unheard are the friends of which the log does not know what they hold.
func (c *Copier) unheard() uint64 {
	return c.roster.those(func(f *friend) bool { return !f.answered && !f.dropped && !c.term.GaveUp(f.name) })
}

// fill begins the rounds that are due, and returns when it must next be called.
func (c *Copier) fill(now time.Duration, hasRoom func() bool) (next time.Duration) {
	if len(c.hollows) == 0 {
		return wire.Never
	} else if now < c.fillAt {
		return c.fillAt
	}
	c.fillAt = now + bulkRound
	c.review(now)
	for _, f := range c.roster.friends {
		if c.roster.sought&f.bit == 0 || !f.answered {
			continue
		}
		if len(f.filling.asked) == 0 && c.friends.disk.Unsynced() < window && hasRoom() {
			c.beginRound(now, f)
		} else if len(f.filling.asked) > 0 && !f.owes() && now >= f.heardAt+lastRetry { // a keeper soon stops repeating
			f.check(now)
		}
	}
	return c.fillAt
}

// seekBulkAt is for a friend's answer, which may be from another disk than its last.
func (c *Copier) seekBulkAt(f *friend) {
	c.fillAt = 0
	for _, h := range c.hollows {
		h.outlined &^= f.bit
	}
}

// review lets go of the batches that are whole or lost. A trim must replace the lost, or each boot would wait for them.
func (c *Copier) review(now time.Duration) {
	unheard, changed, lost := c.unheard(), false, false
	c.roster.sought = 0
	c.hollows = slices.DeleteFunc(c.hollows, func(h *hollow) bool {
		holders, before := h.Holders&^h.outlined, h.Lack
		if before == batch.Awaited {
			holders |= unheard &^ h.outlined
		}
		switch {
		case !before.MayCome():
		case holders != 0 || h.come:
			h.Lack, c.roster.sought = batch.Awaited, c.roster.sought|holders
		case before == batch.Awaited || c.lostAt == 0:
			h.Lack, c.lostAt = batch.Missing, cmp.Or(c.lostAt, now+missingFor)
		case now >= c.lostAt:
			h.Lack = batch.Lost
		}
		if h.Lack == batch.Lost {
			lost, c.row.Outdated = true, mark.Max(c.row.Outdated, h.Key())
		}
		changed = changed || h.Lack != before || !h.Lack.MayCome()
		return !h.Lack.MayCome()
	})
	if lost {
		c.friends.say("some of what this node carried for others, or kept of its conversations, can no longer be fetched from a friend")
	}
	if changed {
		c.fillAt = now + 1 // for the users to see that
		c.rescan()
	} else if c.firstAwaited() == nil {
		c.fillAt = c.lostAt
	}
}

func (c *Copier) firstAwaited() *hollow {
	if i := slices.IndexFunc(c.hollows, func(h *hollow) bool { return h.Lack == batch.Awaited }); i >= 0 {
		return c.hollows[i]
	}
	return nil
}

func (c *Copier) beginRound(now time.Duration, f *friend) {
	var elsewhere []*hollow
	for _, other := range c.roster.friends {
		if c.roster.answering&other.bit != 0 {
			elsewhere = append(elsewhere, other.filling.asked...)
		}
	}
	round := &f.filling
	for _, h := range c.hollows {
		if len(round.asked) > round.size {
			break
		}
		if h.Holders&^h.outlined&f.bit != 0 && !h.come && !slices.Contains(elsewhere, h) {
			f.stream.Write((&keeper.Message{Verb: keeper.Fetch, Run: h.Run}).Encode())
			round.asked, round.beganAt = append(round.asked, h), now
		}
	}
	if len(round.asked) > 0 {
		f.check(now)
	}
}

// hearBulk ignores a batch that no round has asked for.
func (c *Copier) hearBulk(now time.Duration, f *friend, m *keeper.Message) {
	const mostInRound = 16 // so that even the largest batches fit in a keeper's buffer
	round := &f.filling
	i := slices.IndexFunc(round.asked, func(h *hollow) bool { return h.Run == m.Run })
	if i < 0 {
		return
	}
	h := round.asked[i]
	if body, err := c.friends.secrets.OpenBatch(m); err != nil || h.IsOutline(body) {
		h.outlined |= f.bit
	} else if !h.come {
		h.come, c.lostAt = true, 0
		c.friends.disk.Fill(h.Batch, body)
	}
	if round.asked = slices.Delete(round.asked, i, i+1); len(round.asked) > 0 {
		return
	}
	if c.fillAt = 0; now-round.beganAt < f.roundTrip+bulkRound/2 {
		round.size = min(2*round.size+1, mostInRound-1)
	} else if now-round.beganAt > f.roundTrip+bulkRound {
		round.size /= 2
	}
}

// BulkToCome is the room that the disk needs for the batches whose bulk may yet come.
func (c *Copier) BulkToCome() (size int64) {
	for _, h := range c.hollows {
		if h.Lack.MayCome() {
			size += int64(h.whole)
		}
	}
	return size
}

// SoughtFriends are those that may have bulk which the disk lacks.
func (c *Copier) SoughtFriends() (names []identity.Name) {
	for _, f := range c.roster.friends {
		if c.logIsOpen() && c.roster.sought&f.bit != 0 {
			names = append(names, f.name)
		}
	}
	return names
}

// AwaitsBulk is the answer to a call that needs some which has yet to come.
func (c *Copier) AwaitsBulk(now time.Duration) *mail.Closed {
	closed := &mail.Closed{Cause: "it is still fetching its conversations (if a friend that has them is gone for good, remove its card)"}
	if c.firstAwaited() == nil {
		closed.Cause = "no friend has the rest of its conversations, and it waits up to an hour for a copy to turn up"
	}
	for _, f := range c.roster.friends {
		if c.roster.sought&f.bit != 0 {
			closed.WaitingFor = append(closed.WaitingFor, mail.Silent{Name: f.name, For: now - f.heardAt})
		}
	}
	return closed
}

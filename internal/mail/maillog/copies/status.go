package copies

import (
	"encoding/hex"
	"math/bits"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

func (c *Copier) logIsOpen() bool { return c.friends.stance.Working() }

// Copies is a number of disks that hold a Durable record, this node's included. Those of a record that is not Safe
// don't count, as a catch-up may find a hole before it.
func (c *Copier) Copies(home batch.Home, m mark.Mark) int {
	if !c.row.Reached(batch.Safe, m) || len(c.roster.friends) == 0 {
		return 1
	}
	friends := min(bits.OnesCount64(home.Batch.Holders), copies)
	if c.row.Marked.Less(c.term.Key(m)) {
		friends = max(friends, 1)
	}
	return 1 + friends
}

// CopiesOf is Copies for the Confirmed record with a key. If a trim has moved that, it may be in any batch that is Confirmed.
func (c *Copier) CopiesOf(key mark.Mark) int {
	batches := c.row.Batches[:c.row.After(batch.Confirmed)]
	if i := c.row.Search(key.Next()) - 1; i >= 0 && !c.row.Batches[i].EndKey().Less(key) {
		batches = c.row.Batches[i : i+1]
	}
	if len(batches) == 0 {
		return 1
	}
	fewest := 1 + copies
	for _, b := range batches {
		fewest = min(fewest, c.Copies(b.Home(), b.End()))
	}
	return fewest
}

// Copied reports whether a friend has synced the batch in which a record lies, or the node has no friend.
func (c *Copier) Copied(home batch.Home) bool {
	b := home.Batch
	return len(c.roster.friends) == 0 || !c.Unmarked(b.Key()) && (home.AtAFriend() || c.row.Reached(batch.Safe, b.End()) && c.row.Marked.Less(b.Key()))
}

// Uncopied reports whether some record may have been Confirmed, in this boot or an earlier one, of which no friend
// has a copy or a mark.
func (c *Copier) Uncopied() bool {
	if c.friends.stance.phase != open || c.untold || c.owesMark() || c.SafeAlone() {
		return true
	}
	unsafe := c.row.Batches[c.row.After(batch.Safe):]
	return c.row.Places[batch.Confirmed] > c.row.Places[batch.Safe] || len(unsafe) > 0 && unsafe[0].Boot != c.boot
}

// watchTold follows whether what is Safe may have become so while the node had no friend, in this boot or an earlier one.
func (c *Copier) watchTold() {
	if len(c.roster.friends) == 0 {
		c.untold = true
	} else if safe := c.row.Last(batch.Safe); c.untold && c.logIsOpen() {
		knows := func(f *friend) bool {
			return f.answered && (safe.Place == 0 || !mark.Max(f.highest, c.passed).Less(safe))
		}
		c.untold = c.roster.those(knows) == 0
	}
}

// End is for [disk.Origin], once nothing more will be confirmed. It is empty while the log is Uncopied.
func (c *Copier) End() string {
	if c.Uncopied() {
		return ""
	}
	return hex.EncodeToString(mark.Max(c.row.Last(batch.Safe), mark.Mark{Term: c.row.Head.Term, Boot: c.boot}).Append(nil, mark.Mark{}))
}

// parseEnd returns the zero mark for anything else.
func parseEnd(text string) mark.Mark {
	b, err := hex.DecodeString(text)
	r := wire.NewReader(b)
	if m := mark.Read(r, mark.Mark{}); err == nil && r.Close() == nil {
		return m
	}
	return mark.Mark{}
}

// Repairs rises whenever a record that was Kept may have become Copied.
func (c *Copier) Repairs() uint64 { return c.repairs }

// Keepers are the friends that hold the newest batch which is Safe or Confirmed. Those that are away don't count.
func (c *Copier) Keepers() (names []identity.Name) {
	n := max(c.row.After(batch.Safe), c.row.After(batch.Confirmed))
	if !c.logIsOpen() || n == 0 {
		return nil
	}
	for _, f := range c.roster.friends {
		if c.row.Batches[n-1].Holders&^c.roster.away[0]&f.bit != 0 {
			names = append(names, f.name)
		}
	}
	return names
}

// Covered reports whether each batch is Kept and at a friend that is not away, and the friends in reach need nothing more.
func (c *Copier) Covered() bool {
	if c.friends.stance.phase != open || c.row.Backlog > 0 || c.roster.those(func(f *friend) bool { return f.up && f.owes() || f.answered && !f.whole }) != 0 {
		return false
	}
	return !slices.ContainsFunc(c.row.Batches, func(b *batch.Batch) bool { return b.Holders&^c.roster.away[0] == 0 })
}

// FullFriends are the friends in reach that cannot take a copy, if some batch has none for that reason.
// With no friend answering, they are all those that are linked.
func (c *Copier) FullFriends() (names []identity.Name) {
	if !c.logIsOpen() {
		return nil
	}
	settled := c.row.Batches[:c.row.Search(c.row.Marked.Next())]
	if c.alone() {
		settled = c.row.Batches
	}
	i := slices.IndexFunc(settled, func(b *batch.Batch) bool { return b.Holders|b.Sent == 0 })
	for _, f := range c.roster.friends {
		if f.up && (c.roster.answering == 0 && !f.dropped || i >= 0 && f.answered && f.left() < c.needs(f, settled[i])) {
			names = append(names, f.name)
		}
	}
	return names
}

// wouldBeInDoubt reports whether a mark already stands in for some batch. Holding off would then spare no doubt, and only
// keep senders from their receipts.
func (c *Copier) wouldBeInDoubt() bool {
	return slices.ContainsFunc(c.row.Batches[:c.row.Search(c.row.Marked.Next())], func(b *batch.Batch) bool { return b.Holders|b.Sent == 0 })
}

// HoldsOff reports whether records that fit at no friend are waiting for somebody to need them.
func (c *Copier) HoldsOff() bool { return c.holdsOff }

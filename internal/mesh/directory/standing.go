package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A stub can afford few polls. A round of many names takes minutes. So each poll stands for long, and its holder tells of a name as soon as that is listed.
const (
	standsFor      = 10 * time.Minute
	mostStanding   = 256
	mostToldInFull = 8 // names that return together
)

type standingPoll struct {
	from     relay.Address
	prefixes []uint64 // sorted
	until    time.Duration
}

// letStand takes the place of what the same node has polled before. The oldest make way when there are too many.
func (c *clerk) letStand(now time.Duration, from relay.Address, prefixes []uint64, listed []wire.ID) {
	for i := range c.standing {
		if s := &c.standing[i]; s.from.ID == from.ID {
			s.prefixes = slices.DeleteFunc(s.prefixes, func(prefix uint64) bool { _, again := slices.BinarySearch(prefixes, prefix); return again })
		}
	}
	s := standingPoll{from, slices.DeleteFunc(prefixes, func(prefix uint64) bool { return !c.group.has(firstWith(prefix)) }), now + standsFor}
	s.strike(listed)
	c.dropSpentPolls(now)
	c.standing = append(slices.Delete(c.standing, 0, max(0, len(c.standing)+1-mostStanding)), s)
}

// strike returns the IDs that it had, and has no more.
func (s *standingPoll) strike(ids []wire.ID) (struck []wire.ID) {
	for _, id := range ids {
		if i, polled := slices.BinarySearch(s.prefixes, prefixOf(id)); polled {
			s.prefixes, struck = slices.Delete(s.prefixes, i, i+1), append(struck, id)
		}
	}
	return struck
}

func (c *clerk) dropSpentPolls(now time.Duration) {
	c.standing = slices.DeleteFunc(c.standing, func(s standingPoll) bool { return now >= s.until || len(s.prefixes) == 0 })
}

// answerStanding takes nodes that have just been listed.
func (c *clerk) answerStanding(now time.Duration, ids []wire.ID) {
	c.dropSpentPolls(now)
	for i := range c.standing {
		from, back := c.standing[i].from, c.standing[i].strike(ids)
		if len(back) <= mostToldInFull {
			back = slices.DeleteFunc(back, func(id wire.ID) bool { return c.tellInFull(now, from, id) })
		}
		if len(back) > 0 {
			c.sendListed(now, from, 0, back[:min(len(back), mostPolled)])
		}
	}
}

// tellInFull spares a stub the look-up, if it has the record. It reports false if the book has no whole answer.
func (c *clerk) tellInFull(now time.Duration, to relay.Address, id wire.ID) bool {
	e := c.entry(id, false)
	_, twoKeys := c.self.Notices.Conflict(id)
	whole := e.present && e.record != nil && !e.outdated && !twoKeys
	if whole {
		c.answer(now, &asker{Address: to, about: id, sparing: true, has: checksumOf(e.record)}, e, wantsNews)
	}
	return whole
}

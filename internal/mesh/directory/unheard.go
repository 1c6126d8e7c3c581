package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A round of a stub's polls takes minutes for a long list, and a name that is on would wait for its turn. So names for
// which no poll stands cross at once in full packets, from a ration of their own.
const (
	unheardBurst = 15 * time.Second // of the link's time, which is some thousands of names at 5 kbit/s
	unheardShare = 2 * stubPollShare
)

type unheard struct {
	names, polled []wire.ID // sorted prefixes
	listed        []wire.ID // sorted; a poll has found them, and no answer has denied it
	forgetAt      time.Duration
	ration        relay.Bucket
	nextAt        time.Duration
}

// unite takes IDs into a set of sorted prefixes, as far as that has room.
func unite(set, ids []wire.ID) []wire.ID {
	for _, id := range ids[:min(len(ids), mostUnpolled-len(set))] {
		set = append(set, firstWith(prefixOf(id)))
	}
	slices.Sort(set)
	return slices.Compact(set)
}

func (u *unheard) stands(id wire.ID) bool {
	_, has := slices.BinarySearch(u.polled, firstWith(prefixOf(id)))
	return has
}

func (u *unheard) list(ids []wire.ID) {
	u.listed = append(u.listed, ids[:min(len(ids), mostUnpolled-len(u.listed))]...)
	slices.Sort(u.listed)
	u.listed = slices.Compact(u.listed)
}

func (u *unheard) lists(id wire.ID) bool {
	_, has := slices.BinarySearch(u.listed, id)
	return has
}

func (u *unheard) unlist(id wire.ID) {
	if i, has := slices.BinarySearch(u.listed, id); has {
		u.listed = slices.Delete(u.listed, i, i+1)
	}
}

// listedAmong answers a node's poll. A holder tells of each name only once, and the node takes it for absent at each poll.
func (u *unheard) listedAmong(prefixes []uint64) (ids []wire.ID) {
	for _, prefix := range prefixes {
		if i, _ := slices.BinarySearch(u.listed, firstWith(prefix)); i < len(u.listed) && prefixOf(u.listed[i]) == prefix {
			ids = append(ids, u.listed[i])
		}
	}
	return ids
}

func (u *unheard) add(now time.Duration, ids []wire.ID) {
	if now >= u.forgetAt {
		u.polled, u.listed, u.forgetAt = nil, nil, now+standsFor
	}
	u.names = unite(u.names, slices.DeleteFunc(slices.Clone(ids), u.stands))
}

func (u *unheard) notePoll(ids []wire.ID) {
	u.polled = unite(u.polled, ids)
	u.names = slices.DeleteFunc(u.names, u.stands)
}

// pollUnheard leaves them to the next ordinary poll if that has room for all that wait. It returns when it has more to do.
func (a *agent) pollUnheard(now time.Duration) time.Duration {
	u := &a.unheard
	if len(u.names) == 0 || len(a.unpolled)+len(a.foremost) <= mostPolledAbroad {
		return wire.Never
	} else if now < u.nextAt {
		return u.nextAt
	}
	ids := slices.Clone(u.names[:min(len(u.names), mostPolled)])
	m := pollOf(ids, stands)
	cost := max(1, a.airtime(a.world.Exit, len(m.body)+pollOverhead))
	if wait := u.ration.Take(now, 1, max(1, int(unheardBurst/cost)), cost*unheardShare); wait > 0 {
		u.nextAt = now + wait
		return u.nextAt
	}
	a.sendAbroad(now, ids)
	u.nextAt = now + cost
	return u.nextAt
}

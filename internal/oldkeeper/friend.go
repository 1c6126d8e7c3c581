package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// A friend is both a possible keeper of this node's facts and an owner of facts that this node holds.
type friend struct {
	name    identity.Name
	up      bool
	upSince time.Duration
	cost    time.Duration
	boot    uint64 // its boot, as last heard

	report   report // the last that it said about our facts
	heard    bool   // it has reported in this boot
	unsure   bool   // the report may be out of date
	fetch    *fetch
	mergedAt Ticket // all that it held is on our disk once this is durable; 0 until it is fetched
	fetched  bool
	answered bool // and now it is
	first    holding
	feed     *feed // not nil if it is a keeper
	request  request

	owesSince time.Duration // when its link came up, or its silence as a keeper began
	overdue   bool          // it was dropped for that silence, and its link has been up since

	droppedAt time.Duration // when it last stopped being a keeper, or 0
	rest      time.Duration // from then, before it joins another keeper

	guest guest
}

// drop ends a friend's time as a keeper. One that keeps failing over a link that is up rests for longer each time,
// since every new roster may make senders rename their mail.
func (f *friend) drop(now time.Duration) {
	if f.up && !f.report.refusing && f.droppedAt != 0 && now < f.droppedAt+f.rest+2*longestKeeperRest {
		f.rest = min(max(2*f.rest, firstKeeperRest), longestKeeperRest)
	} else {
		f.rest = 0
	}
	if f.overdue = f.up && !f.report.refusing && f.feed.busy(); f.overdue {
		f.owesSince = f.feed.movedAt
	} else {
		f.owesSince = now
	}
	f.feed, f.unsure, f.droppedAt = nil, true, now
}

// SetFriends replaces the list of friends. What was held for a former friend is deleted.
func (s *Store) SetFriends(now time.Duration, names []identity.Name) {
	friends := make([]*friend, 0, len(names))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		f := s.friend(name)
		if f == nil {
			f = &friend{name: name, upSince: now}
		}
		friends = append(friends, f)
	}
	s.friends, s.stirred = friends, true
	s.keepers = len(s.Keepers())
	s.evictStrangers()
}

func (s *Store) friend(name identity.Name) *friend {
	for _, f := range s.friends {
		if f.name == name {
			return f
		}
	}
	return nil
}

// LinkChanged reports the state of the link to a friend, and its expected round trip.
func (s *Store) LinkChanged(now time.Duration, name identity.Name, up bool, cost time.Duration) {
	f := s.friend(name)
	if f == nil {
		return
	}
	if up != f.up {
		f.upSince, f.owesSince, f.overdue, f.request = now, now, false, request{}
	}
	f.up, f.cost, s.stirred = up, min(cost, maxRetry), true
}

// Reachable reports that a datagram for that name can now leave.
func (s *Store) Reachable(name identity.Name) {
	if f := s.friend(name); f != nil && !f.up && f.request.unsent {
		f.request.at, s.stirred = 0, true
	}
}

// Keepers names the friends that are keepers now.
func (s *Store) Keepers() (names []identity.Name) {
	for _, f := range s.friends {
		if f.feed != nil {
			names = append(names, f.name)
		}
	}
	return names
}

// InReach reports whether the link to any friend is up.
func (s *Store) InReach() bool {
	return slices.ContainsFunc(s.friends, func(f *friend) bool { return f.up })
}

// Friendless reports whether the node has no friends at all, in reach or not.
func (s *Store) Friendless() bool { return len(s.friends) == 0 }

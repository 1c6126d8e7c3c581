package courier

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// A shelf hands each pouch that has come from its sender on to the couriers that this node names. They mostly stay on, and the
// sender may never have a path to one. When it drops such a pouch, it keeps a recall until they have all dropped theirs.

// recall is the slot of a pouch's recall. That takes its sender's share, and leaves the pouch's own slot to the next.
func (s slot) recall() slot { return slot{from: s.from, to: s.to, via: s.from} }

// onwardOf returns those that should have a pouch or its recall.
func (s *shelf) onwardOf(k *kept) []identity.Name {
	if k.receipt || k.via != "" && k.slot != k.recall() {
		return nil
	}
	names := s.Named
	if k.size == 0 {
		names = k.handedTo
	}
	return slices.DeleteFunc(slices.Clone(names), func(courier identity.Name) bool {
		return courier == s.name || courier == k.from || courier == k.to || s.Self.Notices.Out(courier)
	})
}

// noteHanded adds today's couriers to a parcel's, and those of others that it stands for. It reports whether any was new.
func (s *shelf) noteHanded(k *kept, others ...*kept) bool {
	had := len(k.handedTo)
	names := slices.Concat(k.handedTo, s.onwardOf(k))
	for _, other := range others {
		if other != nil {
			names = append(names, other.handedTo...)
		}
	}
	slices.Sort(names)
	k.handedTo = slices.Compact(names)
	return len(k.handedTo) > had
}

func (s *shelf) recall(now time.Duration, pouch *kept, write bool) {
	if pouch.size == 0 || now >= pouch.until || len(pouch.handedTo) == 0 {
		return
	}
	k := &kept{job: job{label: label{slot: pouch.recall(), version: pouch.version}, sealedAt: pouch.sealedAt}}
	if s.noteHanded(k, pouch, s.parcels[k.slot]); write {
		k.record = s.log.Append(now, k.encode()).Mark
	}
	s.remove(now, k.slot)
	s.add(now, k)
}

func (s *shelf) followSettings(now time.Duration) {
	if !slices.Equal(s.named, s.Named) {
		s.named = s.Named
		for _, k := range sorts.Sorted(maps.Values(s.parcels), s.byAge) {
			if s.noteHanded(k) && !s.log.Failing() && s.log.Room(maillog.Small, 0) {
				k.record = s.log.Append(now, k.encode()).Mark
			}
			s.handOn(now, k)
		}
	}
}

// handOn makes a parcel's onward jobs match the settings.
func (s *shelf) handOn(now time.Duration, k *kept) {
	lacking, there := s.onwardOf(k), slot{from: k.from, to: k.to, via: s.name}
	tidy := func(now time.Duration, _ status) {
		k.onward = slices.DeleteFunc(k.onward, func(j *job) bool { return j.line == nil })
		if k.size == 0 && len(k.onward) == 0 && s.parcels[k.slot] == k {
			s.drop(now, k.slot)
		}
	}
	for _, j := range k.onward {
		if j.line == nil {
			continue
		}
		if i := slices.Index(lacking, j.line.peer); i >= 0 {
			lacking = slices.Delete(lacking, i, i+1)
		} else { // it would get no later pouch
			s.giver.withdraw(now, j.line.peer, there, k.version, k.until, tidy)
		}
	}
	for _, courier := range lacking {
		if k.size == 0 {
			k.onward = append(k.onward, s.giver.withdraw(now, courier, there, k.version, k.until, tidy))
			continue
		}
		j := &job{label: k.label, hops: k.hops, sealedAt: k.sealedAt, until: wire.Never, piece: k.piece}
		j.slot, j.ended = there, func(now time.Duration, result status) {
			if result == accepted {
				j.at = now + recheck
			}
		}
		k.onward = append(k.onward, j)
		s.giver.add(now, courier, j, false)
	}
	tidy(now, accepted)
}

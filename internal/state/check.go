package state

import (
	"errors"
	"fmt"

	"harborline.example/voltmesh/internal/mail/maillog"
)

// Check returns the invariants that do not hold, which only a bug can cause. It is quick unless the log has grown.
func (s *Store) Check() error {
	if s.checked.clock == s.index.clock && s.checked.head == s.log.Head() {
		return nil
	}
	s.checked.clock, s.checked.head = s.index.clock, s.log.Head()
	return s.index.check(s.log.Has)
}

// check takes a test of whether the log has a batch.
func (x *index) check(logHas func(maillog.Home) bool) error {
	var broken []error
	need := func(holds bool, k key, what string) {
		if !holds {
			broken = append(broken, fmt.Errorf("state: %q of owner %x in table %d: %s", k.name, k.owner, k.table, what))
		}
	}
	var counted [classes]usage
	owned := map[position]bool{}
	for p := range x.partitions {
		counted[p.class].memory += partitionMemory
		bytes := 0
		for r := range p.byName.Scan {
			k := p.key(r)
			byAge, _ := p.byAge.Get(r)
			need(byAge == r, k, "it is missing from the order of changes")
			for v := range x.versions(r) {
				bytes += v.quotaBytes(r.name)
				counted[v.class].add(v.usage(r.name), 1)
				need(x.version(k, x.mark(v.at)) == v, k, "it has a version twice")
				need(logHas(v.home), k, "its record has been trimmed away")
				need(!x.hidden(k, x.mark(v.at), x.births(v), v.bias), k, "it is there though a tombstone hides it")
				for at := range v.chunkPositions {
					owned[at] = true
				}
			}
		}
		need(p.byName.Len() > 0 && p.byName.Len() == p.byAge.Len() && bytes == p.bytes, key{p.owner, p.table, ""}, "the table is miscounted")
	}
	for at, c := range x.chunks {
		counted[c.class].add(c.usage(), 1)
		need(owned[at] == (c.stray == nil) && (c.size == 0 || logHas(c.home)), key{}, fmt.Sprint("the chunk at ", x.mark(at), " is astray"))
	}
	var ofTombstones usage
	for t := range x.tombstones.all.Scan {
		ofTombstones.add(t.usage(), 1)
		for other := range x.tombstones.over(t.key) {
			need(other == t || !x.supersedes(other, t), t.key, "its tombstone is kept though another has taken its place")
		}
	}
	need(counted == x.usage && ofTombstones == x.tombstones.usage, key{}, "the usage is miscounted")
	return errors.Join(broken...)
}

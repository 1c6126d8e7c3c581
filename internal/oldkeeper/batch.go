package keeper

import (
	"iter"
	"strings"
	"time"

	disk "harborline.example/voltmesh/internal/olddisk"
)

// A Ticket numbers a batch of this boot. Ticket 1 stands for what the disk held at boot.
type Ticket uint64

type change struct {
	disk.Change
	fact bool // keepers must hear of it
}

func (c change) size() int { return len(c.Key) + len(c.Value) + recordOverhead }

// A batch holds the last change to each key.
type batch struct {
	changes   []change
	index     map[string]int
	factBytes int
}

func (b *batch) add(c change) {
	if i, ok := b.index[c.Key]; ok {
		if b.changes[i].fact {
			b.factBytes -= b.changes[i].size()
			c.fact = true
		}
		b.changes[i] = c
	} else {
		if b.index == nil {
			b.index = map[string]int{}
		}
		b.index[c.Key] = len(b.changes)
		b.changes = append(b.changes, c)
	}
	if c.fact {
		b.factBytes += c.size()
	}
}

// A batcher groups changes into commits. Changes made between two flushes are atomic, here and at the keepers.
type batcher struct {
	disk           disk.Disk
	staged, flight batch
	durable        Ticket
	building       Ticket // of the staged batch; the one in flight has the ticket before
	failing        bool
	retryAt        time.Duration
	committedAt    time.Duration
	syncTime       time.Duration // the longest of late
}

// Get returns the value under key, as the latest change left it.
func (b *batcher) Get(key string) []byte {
	if i, ok := b.staged.index[key]; ok {
		return b.staged.changes[i].Value
	}
	if i, ok := b.flight.index[key]; ok {
		return b.flight.changes[i].Value
	}
	return b.disk.Get(key)
}

// Scan is like the disk's. Unlike Get, it sees only what is durable.
func (b *batcher) Scan(prefix, from string) iter.Seq2[string, []byte] {
	return b.disk.Scan(prefix, from)
}

// Put stages a value, which must not be empty. Keepers get a copy if the key begins with [Facts].
func (b *batcher) Put(key string, value []byte) { b.stage(key, value, strings.HasPrefix(key, Facts)) }

// Delete stages the removal of a key. An old disk or a former keeper may bring a deleted fact back.
func (b *batcher) Delete(key string) { b.Put(key, nil) }

func (b *batcher) stage(key string, value []byte, fact bool) {
	b.staged.add(change{disk.Change{Key: key, Value: value}, fact})
}

// unstage takes back the staged changes to the keys with that prefix.
func (b *batcher) unstage(prefix string) {
	old := b.staged.changes
	b.staged = batch{}
	for _, c := range old {
		if !strings.HasPrefix(c.Key, prefix) {
			b.staged.add(c)
		}
	}
}

// Ticket covers every change made so far.
func (b *batcher) Ticket() Ticket {
	if len(b.staged.changes) > 0 {
		return b.building
	}
	return b.building - 1
}

// Durable is the last ticket that is on this node's own disk.
func (b *batcher) Durable() Ticket { return b.durable }

// Failing reports whether the last write failed.
func (b *batcher) Failing() bool { return b.failing }

func (b *batcher) inFlight() bool { return len(b.flight.changes) > 0 }

func (b *batcher) commit(now time.Duration) {
	changes := make([]disk.Change, len(b.staged.changes))
	for i, c := range b.staged.changes {
		changes[i] = c.Change
	}
	b.flight, b.staged, b.committedAt = b.staged, batch{}, now
	b.building++
	b.disk.Commit(changes)
}

// finish ends the batch in flight, and returns the changes that became durable.
func (b *batcher) finish(now time.Duration, err error) []change {
	done := b.flight
	b.flight, b.failing = batch{}, err != nil
	if b.failing {
		for _, c := range b.staged.changes {
			done.add(c)
		}
		b.staged, b.retryAt = done, now+diskRetry
		return nil
	}
	b.durable = b.building - 1
	b.syncTime = recentMax(b.syncTime, now-b.committedAt)
	return done.changes
}

// recentMax follows a rising time at once and a falling one slowly.
func recentMax(old, sample time.Duration) time.Duration {
	return min(max(sample, old-old/4), maxSlowness)
}

// Package disk is the core's view of durable storage: an ordered map that changes in atomic, synced batches.
package disk

import "iter"

// A Change puts a value under a key, or deletes the key if Value is nil.
type Change struct {
	Key   string
	Value []byte
}

// A Disk is provided by the driver.
//
// Reads see every batch whose success has been reported, and never one in flight or one that failed.
// A record that fails its checksum reads as absent. Callers may keep what they read, but not change it.
type Disk interface {
	// Get returns the value under key, or nil.
	Get(key string) []byte
	// Scan yields, in order, the keys that begin with prefix and are not below from. Get may be called meanwhile.
	Scan(prefix, from string) iter.Seq2[string, []byte]
	// Commit starts to write the changes, in order, all or none. It returns at once, and owns the slice.
	// The driver reports the result through the node's Synced. At most one batch is in flight.
	Commit(changes []Change)
}

package gossip

import (
	"encoding/binary"
	"hash/crc32"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A digest needs no hash: only the authority can make a signature, and it cannot choose one.
type digest [buckets]uint64

func bucketOf(subject string) uint32 { return crc32.ChecksumIEEE([]byte(subject)) % buckets }

func (d *digest) add(subject string, s identity.Signature) {
	d[bucketOf(subject)] += binary.BigEndian.Uint64(s[:])
}

func (d *digest) sum() (sum uint64) {
	for _, part := range d {
		sum += part
	}
	return sum
}

// A comparison finds the buckets in which two ends differ, once in a session.
type comparison struct {
	sentDigest, heardDigest   bool
	owesBuckets, heardBuckets bool
	differs                   bool
}

func (c *comparison) due(held int) bool { return c.owesBuckets || !c.sentDigest && held > 0 }

// next appends a digest of that kind, or buckets of the kind after it.
func (c *comparison) next(b []byte, kind byte, ours digest) []byte {
	if !c.owesBuckets {
		c.sentDigest = true
		return binary.BigEndian.AppendUint64(append(b, kind), ours.sum())
	}
	c.owesBuckets, b = false, append(b, kind+1)
	for i, d := range ours {
		if d != 0 {
			b = binary.BigEndian.AppendUint64(append(b, byte(i)), d)
		}
	}
	return b
}

func (c *comparison) hearDigest(in *wire.Reader, ours digest) {
	c.differs = in.Uint64() != ours.sum()
	c.heardDigest, c.owesBuckets = true, c.differs
}

func (c *comparison) hearBuckets(in *wire.Reader, ours digest) (differs func(subject string) bool) {
	var theirs digest
	for c.heardBuckets = true; in.Len() > 0; {
		i := in.Int(buckets - 1)
		theirs[i] = in.Uint64()
	}
	return func(subject string) bool { return ours[bucketOf(subject)] != theirs[bucketOf(subject)] }
}

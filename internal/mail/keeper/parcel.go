package keeper

import (
	"hash/crc32"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Parcels are imported data that lie on a shelf until its owner has refilled that. They are listed and fetched like
// batches. Their marks are of a high, even boot, which no log has, and count for nothing else.

const parcelBit = 1 << 31

// IsParcel reports whether a mark is that of a parcel.
func IsParcel(m mark.Mark) bool { return m.Term == 0 && m.Boot&(parcelBit|1) == parcelBit }

// ParcelRecord returns a shelf's record for that holder's parcel with that index.
func ParcelRecord(holder identity.Name, index int, parcel []byte) []byte {
	m := mark.Mark{Place: uint64(index) + 1, Boot: crc32.ChecksumIEEE([]byte(holder))<<1 | parcelBit}
	return (&Message{Verb: Batch, Run: mark.Run{Mark: m, Last: m.Place}, Sealed: parcel}).Encode()
}

// parcelBytes does not count against the owner's share, or there might never be room for the refill.
func (s *shelf) parcelBytes() int64 {
	if s.label.refilled {
		return 0
	}
	return s.parcels
}

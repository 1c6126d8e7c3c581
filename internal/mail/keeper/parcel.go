package keeper

import "harborline.example/voltmesh/internal/mail/mark"

// Parcels are imported data that lie on a shelf until its owner has refilled that. They are listed and fetched like
// batches. Their marks are of a high, even boot, which no log has, and count for nothing else.

const parcelBit = 1 << 31

// IsParcel reports whether a mark is that of a parcel.
func IsParcel(m mark.Mark) bool { return m.Term == 0 && m.Boot&(parcelBit|1) == parcelBit }

// ParcelBoot makes a parcel's boot from a hash.
func ParcelBoot(hash uint32) uint32 { return hash<<1 | parcelBit }

// ParcelRecord returns a shelf's record for a parcel.
func ParcelRecord(m mark.Mark, parcel []byte) []byte {
	return (&Message{Verb: Batch, Run: mark.Run{Mark: m, Last: m.Place}, Sealed: parcel}).Encode()
}

// parcelBytes does not count against the owner's share, or there might never be room for the refill.
func (s *shelf) parcelBytes() int64 {
	if s.label.refilled {
		return 0
	}
	return s.parcels
}

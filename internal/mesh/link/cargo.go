package link

// Cargo returns the Owner of the parcel in a packet, or nil if it has none. It holds only while that packet is in Transmit.
func (s *Set) Cargo(packet []byte) any {
	if kind := packet[0] & kindMask; kind != kindSealed && kind != kindSealedOdd {
		return nil
	}
	return s.cargo
}

// ownerOf searches from the newest parcel, which is the one unless this is a resend.
func (s *session) ownerOf(f frame) any {
	for i := len(s.unacked) - 1; i >= 0 && f.flags&hasParcel != 0; i-- {
		if uint16(s.unacked[i].seq) == f.seq {
			return s.unacked[i].Owner
		}
	}
	return nil
}

package link

// Cargo returns the Owner of the parcel in a packet, or nil if it has none. It holds only while that packet is in Transmit.
func (s *Set) Cargo(packet []byte) any {
	if kind := packet[0] & kindMask; kind != kindSealed && kind != kindSealedOdd {
		return nil
	}
	return s.cargo
}

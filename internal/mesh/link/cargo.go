package link

// An Errand is why a packet has no parcel.
type Errand string

// Cargo returns the Owner of the parcel in a packet, or else its Errand. It holds only while that packet is in Transmit.
// For a train it is a []Load.
func (s *Set) Cargo(packet []byte) any {
	if IsSealed(packet) || isTrain(packet) {
		return s.cargo
	}
	switch packet[0] & kindMask {
	case kindDial, kindInquiry:
		return Errand("dial")
	case kindAnswer:
		return Errand("dial: answer")
	case kindSounding:
		return Errand("ping: other address")
	}
	return Errand("dial: credentials")
}

// errand is that of a frame which is about to go.
func (s *session) errand(f *frame) any {
	switch ping := f.urgency != ackLater; {
	case ping && s.misses > 0:
		return Errand("ping: silent link")
	case ping && s.samples < firstSamples:
		return Errand("ping: new link")
	case ping:
		return Errand("ping: idle link")
	case s.owed.packets == 0:
		return Errand("ack: gap")
	case s.owed.bytes == 0:
		return Errand("ack: ping")
	case s.owed.mail:
		return Errand("ack: mail")
	}
	return Errand("ack: control")
}

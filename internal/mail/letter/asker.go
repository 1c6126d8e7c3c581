package letter

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/wire"
)

// An Asker stands for one boot of a sender, as two boots' serials can meet by chance. It is 0 in an answer of v0.4.
type Asker uint32

const lastAsker = 1<<40/Serials - 1 // it shares five bytes with a serial

// AskerOf takes the random number in a datagram's header.
func AskerOf(boot uint64) Asker { return Asker(boot%lastAsker + 1) }

// HeardBy drops acknowledgements that are for another boot. They would date the answer's clock by the wrong question.
func (a *Answer) HeardBy(boot uint64) {
	if a.Asker != 0 && a.Asker != AskerOf(boot) {
		a.Acks = nil
	}
}

func (a Asker) appendWith(b []byte, serial uint32) []byte {
	both := uint64(a)*Serials + uint64(serial%Serials)
	return binary.BigEndian.AppendUint32(append(b, byte(both>>32)), uint32(both))
}

func readAskerWithSerial(r *wire.Reader) (Asker, uint32) {
	both := uint64(r.Byte())<<32 | uint64(r.Uint32())
	return Asker(both / Serials), uint32(both % Serials)
}

func (a Asker) field() field {
	if a == 0 {
		return field{}
	}
	return field{fieldAsker, binary.AppendUvarint(nil, uint64(a))}
}

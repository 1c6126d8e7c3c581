package serial

import (
	"bufio"
	"io"

	"harborline.example/voltmesh/internal/mesh/link"
)

// The bytes of KISS. A frame's first says what it is.
const (
	end, escapedEnd       = 0xc0, 0xdc
	escape, escapedEscape = 0xdb, 0xdd
	data                  = 0x00
)

// Frame returns a packet as it crosses the serial line.
func Frame(packet []byte) []byte {
	b := append(make([]byte, 0, len(packet)+16), end, data)
	for _, c := range packet {
		switch c {
		case end:
			b = append(b, escape, escapedEnd)
		case escape:
			b = append(b, escape, escapedEscape)
		default:
			b = append(b, c)
		}
	}
	return append(b, end)
}

// ReadFrames gives each packet to take, which must not keep it, until reading fails. It skips all that cannot be one.
func ReadFrames(line io.Reader, take func(packet []byte)) error {
	const tooLong = 1 + link.MaxPacket + 1
	in, frame, escaped := bufio.NewReader(line), make([]byte, 0, tooLong), false
	for {
		c, err := in.ReadByte()
		switch {
		case err != nil:
			return err
		case c == end:
			if len(frame) > 1 && len(frame) < tooLong && frame[0] == data {
				take(frame[1:])
			}
			frame = frame[:0]
		case c == escape || len(frame) == tooLong:
		case escaped && c == escapedEnd:
			frame = append(frame, end)
		case escaped && c == escapedEscape:
			frame = append(frame, escape)
		default:
			frame = append(frame, c)
		}
		escaped = c == escape
	}
}

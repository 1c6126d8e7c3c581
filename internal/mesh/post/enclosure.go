package post

import (
	"bytes"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// An Enclosure is a stretch of a body that friends of its sender hold already, under a pad of its own. It travels under
// that pad too, so such a friend can fill it in. The datagram's seal covers it, and hides the pad's key.
type Enclosure struct {
	Text   []byte
	Pad    Pad    // its Count is 0, and its key hides no other text
	Label  []byte // by which those friends find it
	HeldBy func(friend identity.Name) bool
}

// The text under the seal is the enclosure, the rest of the payload, and this many bytes: the key, its place and its size.
const enclosureTail = len(Pad{}.Key) + 2 + 2

// enclose returns that text, or nil if the payload lacks the enclosure. The seal's pad will leave only the enclosure's own on it.
func (e *Enclosure) enclose(payload []byte, seal Pad) []byte {
	at, size := bytes.Index(payload, e.Text), len(e.Text)
	if at < 0 {
		return nil
	}
	text := slices.Concat(e.Text, payload[:at], payload[at+size:], e.Pad.Key[:])
	e.Pad.XOR(text[:size], 0)
	seal.XOR(text[:size], 0)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(text, uint16(at)), uint16(size))
}

// disclose undoes that, in a datagram that has the text and the seal's pad.
func (d *Datagram) disclose() (ok bool) {
	end := len(d.Payload) - enclosureTail
	if end < 0 {
		return false
	}
	tail := wire.NewReader(d.Payload[end:])
	own, at, size := Pad{Key: [len(Pad{}.Key)]byte(tail.Take(len(Pad{}.Key)))}, int(tail.Uint16()), int(tail.Uint16())
	if at+size > end {
		return false
	}
	text, rest := d.Payload[:size], d.Payload[size:end]
	d.Pad.XOR(text, 0)
	own.XOR(text, 0)
	d.Payload, d.Pad, d.Padded = slices.Concat(rest[:at], text, rest[at:]), own, text
	return true
}

// abridge gives a sealed packet a form that has the label in place of the enclosure.
func (e *Enclosure) abridge(packet *relay.Packet, header int) {
	short := slices.Concat(packet.Payload[:header], wire.AppendBytes(nil, e.Label), packet.Payload[header+len(e.Text):])
	packet.Abridged = &relay.Abridged{Payload: short, For: e.HeldBy}
}

// Fill undoes that. It reports false if the label finds nothing.
func Fill(packet *relay.Packet, find func(label []byte) []byte) bool {
	_, header, err := readHeader(packet.Payload)
	in := wire.NewReader(packet.Payload[header:])
	label := in.Bytes(in.Len())
	if err != nil || in.Err() != nil || packet.Head > header {
		return false
	}
	text := find(label)
	packet.Payload = slices.Concat(packet.Payload[:header], text, in.Rest())
	return text != nil && len(packet.Payload) <= relay.MaxPayload
}

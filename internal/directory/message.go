package directory

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

type verb uint8

const (
	verbHello      verb = iota // to an anchor: does my field reach you?
	verbHeard                  // subject, an anchor, says yes
	verbShort                  // a node on the way to subject says no
	verbRegister               // to a home: keep this record
	verbRegistered             // subject, a home, holds that version; with its record if that is not the one offered
	verbLookUp                 // to a home or to the node itself: send subject's record, by these anchors
	verbFound                  // the record
	verbCallRoll               // to a landmark: say whom you anchor, by these anchors
	verbRoll                   // subject anchors the IDs that stand in place of a record
	verbs
)

// A message is the payload of a directory packet. Every verb has the same layout, and leaves unused parts empty.
type message struct {
	verb    verb
	subject wire.ID
	version uint64
	anchors relay.Anchors
	record  []byte

	congested bool // for the envelope
}

func (m message) encode() []byte {
	b := make([]byte, 0, 1+wire.IDSize+binary.MaxVarintLen64+relay.MaxAnchorsSize+len(m.record))
	b = binary.AppendUvarint(wire.AppendID(append(b, byte(m.verb)), m.subject), m.version)
	return append(m.anchors.Append(b), m.record...)
}

func parseMessage(payload []byte) (message, error) {
	in := wire.NewReader(payload)
	m := message{verb: verb(in.Int(int(verbs - 1))), subject: in.ID(), version: in.Uvarint(), anchors: relay.ReadAnchors(in), record: in.Rest()}
	return m, in.Err()
}

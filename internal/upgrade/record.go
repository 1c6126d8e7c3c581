// Package upgrade carries a node's mail over from format 1. docs/upgrade.md says what becomes of each part.
//
// Letters that are not settled go to the outbox. All else is the [Past], which lies in the log beside the outbox and
// the inbox, and is listed before them. It keeps format 1's positions, so old cursors mean what they did. Only
// acknowledgements change it, and its records merge by union. So a conversion can be cut short, or made again from
// friends' copies, and nothing is listed or sent twice.
package upgrade

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/wire"
)

// The records. Only entries and acknowledgements ever die.
const (
	kindPlace   = 3*maillog.FirstKind + iota // a letter's tag, stream and number; the letter follows in the same batch
	kindStreams                              // a sender, and the verdicts on its letters
	kindShown                                // a sender, and a tag that was taken
	kindAcked                                // a cursor
	kindEntry                                //
	kindOutcome                              //
	kindDone                                 // the log's clock; all that was at hand in this term is converted
	kindKept                                 // and friends have had it, so nothing of format 1 is to be read again
)

func tagOf(id format1.ID) letter.Tag {
	if id.Tag != (format1.Tag{}) {
		return letter.Tag(id.Tag)
	}
	return letter.SpellTag(id.Boot, uint32(id.N))
}

func encodePlace(l *format1.Letter) []byte {
	return l.Place.Append(tagOf(l.ID).Append([]byte{kindPlace}))
}

func encodeShown(s format1.Shown) []byte {
	return letter.Tag(s.Tag).Append(wire.AppendBytes([]byte{kindShown}, s.From))
}

func encodeEntry(e *format1.Entry, body []byte) []byte {
	b := tagOf(e.ID).Append(wire.AppendBytes(e.At.Append([]byte{kindEntry}), e.From))
	return append(binary.AppendUvarint(b, uint64(e.Hops)), body...)
}

func readEntry(r *wire.Reader) (at format1.Position, m mail.Message) {
	at, m.From = format1.ReadPosition(r), identity.ReadName(r)
	m.ID, m.Hops, m.Body = letter.ID(m.From, none, letter.ReadTag(r)), r.Int(1<<16), r.Rest()
	return at, m
}

func encodeOutcome(o *format1.Outcome) []byte {
	return append(tagOf(o.ID).Append(wire.AppendBytes(o.At.Append([]byte{kindOutcome}), o.To)), byte(o.Fate))
}

func readOutcome(r *wire.Reader) *outcome {
	return &outcome{format1.ReadPosition(r), identity.ReadName(r), letter.ReadTag(r), format1.Fate(r.Int(int(format1.Unknown)))}
}

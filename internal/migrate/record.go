package migrate

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/wire"
)

// The records. Only entries and acknowledgements ever die. Those of format 2 name no round, and are of round 0.
const (
	kindPlace   = 3*maillog.FirstKind + iota // a letter's tag and origin; the next mark is its number, and in format 2 the letter itself
	kindStreams                              // a sender, and the verdicts on its letters
	kindShown                                // a sender, and a tag that was taken
	kindAcked                                // a cursor
	kindEntry                                //
	kindOutcome                              //
	kindDone                                 // the log's clock, and the sources; all that they had is converted
	kindKept                                 // and friends have had it
	kindEras                                 // those of one whole store
	kindRound                                // a round, and one of the other records
	kindDoubt                                // friends had what no whole store had, so no eras count
	lastKind    = kindDoubt
)

func inRound(round uint64, data []byte) []byte {
	return append(binary.AppendUvarint(append(make([]byte, 0, len(data)+2), kindRound), round), data...)
}

// readHead returns a record's kind and round, and a reader of the rest.
func readHead(data []byte) (kind byte, round uint64, r *wire.Reader) {
	r = wire.NewReader(data)
	if kind = r.Byte(); kind == kindRound {
		round, kind = r.Uvarint(), r.Byte()
	}
	return kind, round, r
}

// bare returns a record without its round.
func bare(data []byte) []byte {
	_, _, r := readHead(data)
	return data[len(data)-r.Len()-1:]
}

func tagOf(id format1.ID) letter.Tag {
	if id.Tag != (format1.Tag{}) {
		return letter.Tag(id.Tag)
	}
	return letter.SpellTag(id.Boot, uint32(id.N))
}

func encodePlace(l *format1.Letter) []byte {
	return l.Origin.Append(tagOf(l.ID).Append([]byte{kindPlace}))
}

func encodeShown(s format1.Shown) []byte {
	return letter.Tag(s.Tag).Append(wire.AppendBytes([]byte{kindShown}, s.From))
}

func encodeEntry(e *format1.Entry, body []byte) []byte {
	b := tagOf(e.ID).Append(wire.AppendBytes(e.At.Append([]byte{kindEntry}), e.From))
	return append(binary.AppendUvarint(b, uint64(e.Hops)), body...)
}

// readEntry leaves out the message's id.
func readEntry(r *wire.Reader) (at format1.Position, tag letter.Tag, m mail.Message) {
	at, m.From, tag = format1.ReadPosition(r), identity.ReadName(r), letter.ReadTag(r)
	m.Hops, m.Body = r.Int(1<<16), r.Rest()
	return at, tag, m
}

func encodeOutcome(o *format1.Outcome) []byte {
	return append(tagOf(o.ID).Append(wire.AppendBytes(o.At.Append([]byte{kindOutcome}), o.To)), byte(o.Fate))
}

func readOutcome(round uint64, r *wire.Reader) *outcome {
	return &outcome{position{round, format1.ReadPosition(r)}, identity.ReadName(r), letter.ReadTag(r), format1.Fate(r.Int(int(format1.Unknown)))}
}

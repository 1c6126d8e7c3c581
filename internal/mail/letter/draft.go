package letter

import (
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A Draft is a piece of a letter that has not left. It names no era and no previous letter, so nobody can take it.
// It only spares a later item the bytes: see [Item.Drafted].
type Draft struct {
	Number mark.Mark
	Index  int
	Piece  []byte
}

// DraftLife is how long a destination keeps one, if it has room.
const DraftLife = 30 * time.Second

// Append adds the draft to a request, in an item that v0.4 skips.
func (d Draft) Append(b []byte) []byte {
	value := append(append(d.Number.Append(nil, mark.Mark{}), byte(d.Index)), d.Piece...)
	return appendFields(append(b, byte(asks)<<1), len(b), field{fieldDraft, value})
}

func readDraft(r *wire.Reader) Draft {
	return Draft{Number: mark.Read(r, mark.Mark{}), Index: r.Int(MaxPieces - 1), Piece: r.Rest()}
}

// A Rider is a question that a look-up carries, in the clear. Nobody can guess it, so an answer that has it is younger.
// The zero value stands for none.
type Rider [6]byte

// SetStandsIn changes an encoded question into one that is needed only if a rider has gone astray.
func SetStandsIn(question []byte) { question[0] &^= 1 }

// StandsIn reports whether the request is such a question.
func (q *Request) StandsIn() bool { return q.Current && !q.More && len(q.Items) == 0 }

// OnlyDrafts reports whether the request has some, and asks nothing.
func (q *Request) OnlyDrafts() bool { return !q.Current && len(q.Drafts) > 0 && len(q.Items) == 0 }

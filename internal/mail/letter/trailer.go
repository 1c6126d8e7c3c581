package letter

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/wire"
)

// A Trailer is a letter's [mail.Fields], each as a kind and a value behind its length. It is empty for a plain body with no key.
//
// A letter's content is its body and then its trailer, and pieces are cut from that. Each item says how long the trailer
// is, so no body can pass for one. Earlier releases see only the body's part of a piece, and so take the body alone.
// They see nothing of a letter for a person.
type Trailer string

// MaxTrailer holds all fields at their limits.
const MaxTrailer = 1024

// MaxContent is the most that a body and its trailer can have.
const MaxContent = mail.MaxBody + MaxTrailer

// The kinds, in the order in which they are written. Unknown ones are skipped.
const (
	kindPerson = iota + 1
	kindFromPerson
	kindType
	kindReplyTo
	kindChoice
	kindPostmark
	kindRole // it comes first, as such a letter is for no person

	kindKeyRole = 0x7e // see [Trailer.WithRoleKey]
	kindKeyHash = 0x7f // see [Trailer.WithKey]
)

// TrailerOf takes fields that have passed their Check.
func TrailerOf(f *mail.Fields) Trailer {
	var b []byte
	add := func(kind byte, value string) {
		if value != "" {
			b = wire.AppendBytes(append(b, kind), value)
		}
	}
	add(kindPerson, f.Person)
	add(kindFromPerson, f.FromPerson)
	add(kindType, f.Type)
	add(kindReplyTo, f.ReplyTo)
	for _, choice := range f.Ask {
		add(kindChoice, choice)
	}
	return Trailer(b)
}

// WithKey adds a hash of an offer's idempotency key, if it has one. Unlike a tag, that is the same under any keys of the sender.
// It leaves out the destination's name at the end of a key, so all the letters of an alert have one trailer.
func (t Trailer) WithKey(o *mail.Offer) Trailer {
	if o.IdempotencyKey == "" {
		return t
	}
	key, named := strings.CutSuffix(o.IdempotencyKey, " "+string(o.To))
	sum := sha256.Sum256(wire.AppendBool([]byte(key), named))
	return t + Trailer(wire.AppendBytes([]byte{kindKeyHash}, sum[:8]))
}

// WithRoleKey is WithKey for an offer to a role. One node may serve two, so a name that the hash leaves out goes before it.
func (t Trailer) WithRoleKey(o *mail.Offer) Trailer {
	if strings.HasSuffix(o.IdempotencyKey, " "+string(o.To)) {
		t += Trailer(wire.AppendBytes([]byte{kindKeyRole}, wire.AppendID(nil, o.To.ID())))
	}
	return t.WithKey(o)
}

// WithoutRoleKey returns the trailer that v0.7 gave the same offer, as does a node that has not heard of the role.
func (t Trailer) WithoutRoleKey() Trailer {
	for r := wire.NewReader([]byte(t)); r.Len() > 0; {
		before, kind := t[:len(t)-r.Len()], r.Byte()
		if r.Bytes(r.Len()); kind == kindKeyRole {
			return before + Trailer(r.Rest())
		}
	}
	return t
}

// WithRole names the role that a letter was offered to, if any. That is no part of its tag or its fingerprint.
func (t Trailer) WithRole(role identity.Name) Trailer {
	if role == "" {
		return t
	}
	return Trailer(wire.AppendBytes([]byte{kindRole}, role)) + t.withoutRole()
}

func (t Trailer) withoutRole() Trailer {
	if r := wire.NewReader([]byte(t)); r.Skip(kindRole) {
		r.Bytes(r.Len())
		return Trailer(r.Rest())
	}
	return t
}

// HasKey reports whether it has such a hash. No letter of v0.5 has.
func (t Trailer) HasKey() (has bool) {
	for r := wire.NewReader([]byte(t)); r.Len() > 0; r.Bytes(r.Len()) {
		has = r.Byte() == kindKeyHash
	}
	return has
}

// Personal reports whether the letter is for a person.
func (t Trailer) Personal() bool { return t != "" && t[0] == kindPerson }

// Person is for a trailer that this node has made.
func (t Trailer) Person() string {
	if !t.Personal() {
		return ""
	}
	return string(t[2:][:t[1]])
}

// OnlyPerson leaves out all other fields.
func (t Trailer) OnlyPerson() Trailer { return TrailerOf(&mail.Fields{Person: t.Person()}) }

// Fields leaves out each that fails its Check, as the sender may run any program.
func (t Trailer) Fields() (f mail.Fields) {
	for r := wire.NewReader([]byte(t)); r.Len() > 0; {
		with := f
		switch kind, value := r.Byte(), string(r.Bytes(r.Len())); kind {
		case kindPerson:
			with.Person = value
		case kindFromPerson:
			with.FromPerson = value
		case kindType:
			with.Type = value
		case kindReplyTo:
			with.ReplyTo = value
		case kindChoice:
			with.Ask = append(f.Ask, value)
		case kindRole:
			with.Role, _ = identity.ParseName(value)
		}
		if r.Err() == nil && with.Check() == nil {
			f = with
		}
	}
	return f
}

// Cut makes the item one piece of a letter.
func (item *Item) Cut(body []byte, t Trailer, index int) {
	item.Size, item.Trailer, item.Index = len(body)+len(t), len(t), index
	item.Hidden = t.Personal() || index >= Count(len(body))
	if t != "" && !item.Receipt.None() {
		item.Left = 0 // a piece leaves no room for all, and this is only a hint
	}
	from, to := Bounds(item.Size, index)
	item.Piece = body[min(from, len(body)):min(to, len(body))]
	if to > len(body) {
		item.Piece = append(slices.Clip(item.Piece), t[max(0, from-len(body)):to-len(body)]...)
	}
}

// inBody is how much of the piece is of the body.
func (item *Item) inBody() int {
	if item.Drafted {
		return 0
	}
	from, to := Bounds(item.Size-item.Trailer, item.Index)
	return max(0, to-from)
}

func (item *Item) trailerField() field {
	if item.Ask != Take || item.Trailer == 0 {
		return field{}
	}
	return field{fieldTrailer, append(binary.AppendUvarint(nil, uint64(item.Trailer)), item.Piece[item.inBody():]...)}
}

func (item *Item) readTrailer(r *wire.Reader) {
	if item.Ask != Take || item.Trailer != 0 {
		r.Fail()
	}
	item.Trailer = r.Int(MaxTrailer)
	item.Size, item.Piece = item.Size+item.Trailer, append(item.Piece, r.Rest()...) // a piece has no spare capacity
}

// cutRight reports whether the item has just the piece that it names, if any.
func (item *Item) cutRight() bool {
	from, to := Bounds(item.Size, item.Index)
	return !item.hasPiece() || item.Index < Count(item.Size) && len(item.Piece) == to-from
}

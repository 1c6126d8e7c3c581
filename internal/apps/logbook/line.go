package logbook

import (
	"encoding/binary"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A Kind says what a line is of.
type Kind uint8

// The kinds.
const (
	Received Kind = iota
	Sent
	Gap // some lines may have been left out from then on, for lack of room
	Cut // earlier lines have given way to later ones, or have gone with a disk
)

// An Outcome is how a sent message stands. A higher one can follow a lower, and the last three are final.
type Outcome uint8

// The outcomes.
const (
	Pending Outcome = iota
	Unconfirmed
	Unknown
	Expired
	Delivered
)

// OutcomeOf takes a state and its reason.
func OutcomeOf(state mail.State, reason mail.Reason) Outcome {
	switch {
	case state == mail.Delivered:
		return Delivered
	case reason == mail.Expired:
		return Expired
	case reason == mail.Unknown:
		return Unknown
	case reason == mail.Unconfirmed:
		return Unconfirmed
	}
	return Pending
}

// A Line is all that is kept of one message.
type Line struct {
	ID   string
	With string // the other node, or PERSON@NODE
	// ServedBy is the member that got a delivered letter to a role.
	ServedBy identity.Name
	Role     identity.Name // that a received one was for
	Born     mark.Mark     // where the log took the message, by which an erasure of its conversation covers it or not
	// Date is when this node accepted or received it, in Unix seconds, or 0 if the clock had no plausible date.
	Date      int64
	DelayS    uint32 // until its outcome, or since its sender accepted it
	DateIs    wire.Accuracy
	Kind      Kind
	Outcome   Outcome
	Urgent    bool
	Cancelled bool
}

// DateOf gives a time as a line has it.
func DateOf(t time.Time) int64 {
	if !wire.Plausible(t) {
		return 0
	}
	return t.Unix()
}

// OfMessage takes one that the inbox has given at that time of day.
func OfMessage(m *mail.Message, wall time.Time) Line {
	return Line{
		Kind: Received, ID: m.ID, With: mail.Address(m.FromPerson, m.From), Born: mark.OfEntry(m.Entry), Urgent: m.Urgent, Outcome: Delivered, Role: m.Role,
		Date: DateOf(wall.Add(m.Delay - m.Age)), DateIs: m.AgeIs, DelayS: uint32(max(0, m.Delay.Seconds())),
	}
}

// OfLetter is like OfMessage, for the outbox.
func OfLetter(w *mail.Waiting, wall time.Time) Line {
	l := Line{
		Kind: Sent, ID: w.ID, With: mail.Address(w.Person, w.To), Born: mark.OfEntry(w.Number), Urgent: w.Urgent, Outcome: OutcomeOf(w.State, w.Reason),
		Date: DateOf(wall.Add(-w.Age)), DateIs: w.AgeIs, DelayS: uint32(max(0, w.Age.Seconds())), Cancelled: w.Cancelled,
	}
	if l.Outcome == Delivered {
		l.ServedBy = w.ServedBy
	}
	return l
}

// The forms of an id. Most are made of their sender's name, and a tag or a number.
const (
	spelledID byte = iota
	taggedID
	numberedID
	idForms
)

// These come in this order before the form of the id, so other lines pay nothing for them. The first two have a name.
const (
	hasMember byte = 0x80 + iota
	hasRole
	wasCancelled
)

// A codec has each line of a row say only how it differs from the one before.
type codec struct {
	self   identity.Name
	last   Line
	number mark.Mark // the latest in a received id
}

func (c *codec) sender(l *Line) identity.Name {
	if l.Kind == Sent {
		return c.self
	}
	return identity.Name(l.With[strings.IndexByte(l.With, '@')+1:])
}

// near is what a line's number most likely resembles.
func (c *codec) near(l *Line) *mark.Mark {
	if l.Kind == Sent {
		return new(l.Born)
	}
	return &c.number
}

func (c *codec) append(b []byte, l *Line) []byte {
	b = append(b, byte(l.Kind)<<6|byte(l.Outcome)<<3|byte(l.DateIs)<<1|wire.Bit(l.Urgent, 1))
	b = l.Born.Append(binary.AppendUvarint(binary.AppendVarint(b, l.Date-c.last.Date), uint64(l.DelayS)), c.last.Born)
	if l.With == c.last.With {
		b = append(b, 0)
	} else {
		b = wire.AppendBytes(b, l.With)
	}
	if l.ServedBy != "" {
		b = wire.AppendBytes(append(b, hasMember), string(l.ServedBy))
	}
	if l.Role != "" {
		b = wire.AppendBytes(append(b, hasRole), string(l.Role))
	}
	if l.Cancelled {
		b = append(b, wasCancelled)
	}
	c.last = *l
	switch number, tag, ok := letter.ParseID(c.sender(l), l.ID); {
	case !ok || number.Place >= mark.MaxPlace:
		return wire.AppendBytes(append(b, spelledID), l.ID)
	case tag.Keyed():
		return append(append(b, taggedID), tag[:]...)
	default:
		near := c.near(l)
		b, *near = number.Append(append(b, numberedID), *near), number
		return b
	}
}

func (c *codec) read(r *wire.Reader) (l Line) {
	flags, zigzag := r.Byte(), r.Uvarint()
	l = Line{Kind: Kind(flags >> 6), Outcome: Outcome(flags >> 3 & 7), DateIs: wire.Accuracy(flags >> 1 & 3), Urgent: flags&1 != 0}
	l.Date, l.DelayS, l.Born = c.last.Date+int64(zigzag>>1^-(zigzag&1)), uint32(r.Uvarint()), mark.Read(r, c.last.Born)
	if l.With = string(r.Bytes(r.Len())); l.With == "" {
		l.With = c.last.With
	}
	if r.Skip(hasMember) {
		l.ServedBy = identity.Name(r.Bytes(r.Len()))
	}
	if r.Skip(hasRole) {
		l.Role = identity.Name(r.Bytes(r.Len()))
	}
	l.Cancelled = r.Skip(wasCancelled)
	form := r.Byte()
	var tag letter.Tag
	switch {
	case form >= idForms, l.Outcome > Delivered, l.DateIs > wire.Estimated:
		r.Fail()
	case form == spelledID:
		l.ID = string(r.Bytes(r.Len()))
	case form == taggedID:
		copy(tag[:], r.Take(len(tag)))
		l.ID = letter.ID(c.sender(&l), mark.Mark{}, tag)
	default:
		near := c.near(&l)
		*near = mark.Read(r, *near)
		l.ID = letter.ID(c.sender(&l), *near, tag)
	}
	c.last = l
	return l
}

func encode(self identity.Name, lines []Line) (b []byte) {
	c := codec{self: self}
	for i := range lines {
		b = c.append(b, &lines[i])
	}
	return b
}

// decode adds to a list.
func decode(lines []Line, self identity.Name, value []byte) []Line {
	c := codec{self: self}
	for r := wire.NewReader(value); r.Len() > 0 && r.Err() == nil; {
		if l := c.read(r); r.Err() == nil {
			lines = append(lines, l)
		}
	}
	return lines
}

package identity

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"

	"harborline.example/voltmesh/internal/wire"
)

const (
	// MaxDecrees is the most that can stand in a network.
	MaxDecrees = 4096
	// MaxDecreeBody is the length of the longest body.
	MaxDecreeBody = 800
	// MaxDecree is the length of the longest encoded decree.
	MaxDecree = 1 + 1 + MaxName + binary.MaxVarintLen64 + 2 + MaxDecreeBody + len(Signature{})

	decreePurpose = "voltmesh decree 1"
)

// ErrManyDecrees refuses a further one.
var ErrManyDecrees = fmt.Errorf("a network can have at most %d notices about volunteers, roles and rights", MaxDecrees)

// A DecreeKind says what a decree's subject and body mean. Nodes keep and pass on the kinds of later versions too.
type DecreeKind uint8

// The kinds.
const (
	DelegationDecree DecreeKind = 1 + iota // see [Delegation]
	WithdrawalDecree                       // see [Withdraw]
	HealthDecree                           // the subject is a name, and the body the exchange key that may ask how nodes are, if any
	RoleDecree                             // the subject is the role's name
)

// A Decree is an authority's word on anything but which keys have a name. To users it is a notice like any other.
// Of those with one kind and subject, the one with the highest serial stands. The zero value stands for no decree.
type Decree struct {
	Kind      DecreeKind
	Subject   string // at most MaxName bytes
	Serial    uint64
	Body      string
	Signature Signature
}

// IssueDecree makes a decree with the authority's keys.
func IssueDecree(authority Keys, kind DecreeKind, subject string, serial uint64, body string) Decree {
	d := Decree{Kind: kind, Subject: subject, Serial: serial, Body: body}
	d.Signature = authority.Sign(decreePurpose, d.appendClaim(nil))
	return d
}

// IssuedBy reports whether that authority signed the decree.
func (d Decree) IssuedBy(authority VerifyKey) bool {
	return authority.Verify(decreePurpose, d.appendClaim(nil), d.Signature)
}

// replaces breaks a tie in the same way at all nodes.
func (d Decree) replaces(other Decree) bool {
	return cmp.Or(cmp.Compare(d.Serial, other.Serial), bytes.Compare(d.Signature[:], other.Signature[:])) > 0
}

func (d Decree) appendClaim(b []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(wire.AppendBytes(append(b, byte(d.Kind)), d.Subject), d.Serial), d.Body)
}

// Append encodes the decree.
func (d Decree) Append(b []byte) []byte { return append(d.appendClaim(b), d.Signature[:]...) }

// ReadDecree decodes a decree. It does not check the signature.
func ReadDecree(r *wire.Reader) Decree {
	d := Decree{Kind: DecreeKind(r.Byte()), Subject: string(r.Bytes(MaxName)), Serial: r.Uvarint(), Body: string(r.Bytes(MaxDecreeBody))}
	copy(d.Signature[:], r.Take(len(d.Signature)))
	return d
}

// String is the decree as one line.
func (d Decree) String() string { return noticeKind.formatAs(decreeVersion, d.Append(nil)) }

// ParseDecree finds a decree in text. It does not check who signed it.
func ParseDecree(text string) (d Decree, err error) {
	err = noticeKind.parseAny(text, func(version byte, r *wire.Reader) {
		if d = ReadDecree(r); version != decreeVersion {
			r.Fail()
		}
	})
	return d, err
}

// Decrees belong together, as the parts of a withdrawal do.
type Decrees []Decree

// String is all of them as one line, which ParseAnnouncement reads.
func (list Decrees) String() string {
	lines := make([]string, len(list))
	for i, d := range list {
		lines[i] = d.String()
	}
	return strings.Join(lines, "-")
}

// decrees are that part of Notices.
type decrees struct {
	standing    []Decree       // in the order of their subjects' first decrees
	places      map[string]int // in standing, by kind and subject
	delegations []Delegation
	withdrawals []withdrawal
}

func placeKey(kind DecreeKind, subject string) string { return string(rune(kind)) + subject }

// AddDecree reports whether the decree is news. It checks the signature only then. The set comes out the same in any order.
func (s *Notices) AddDecree(d Decree) (news bool, err error) {
	all, key := &s.decrees, placeKey(d.Kind, d.Subject)
	place, had := all.places[key]
	switch {
	case had && !d.replaces(all.standing[place]):
		return false, nil
	case !d.IssuedBy(s.authority):
		return false, ErrForgedNotice
	case had: // never a delegation or a withdrawal, whose subjects are made anew each time
		all.standing[place] = d
		return true, nil
	case len(all.standing) >= MaxDecrees:
		return false, ErrManyDecrees
	case all.places == nil:
		all.places = map[string]int{}
	}
	all.places[key], all.standing = len(all.standing), append(all.standing, d)
	if delegation, ok := d.Delegation(); ok {
		all.delegations = append(all.delegations, delegation)
	} else if w, ok := d.withdrawal(); ok {
		s.addWithdrawal(w)
	}
	return true, nil
}

// Decree returns the one that stands on a subject, or the zero value.
func (s *Notices) Decree(kind DecreeKind, subject string) Decree {
	if s != nil {
		if place, ok := s.decrees.places[placeKey(kind, subject)]; ok {
			return s.decrees.standing[place]
		}
	}
	return Decree{}
}

// Decrees returns all that stand. The caller does not change them.
func (s *Notices) Decrees() []Decree {
	if s == nil {
		return nil
	}
	return s.decrees.standing
}
